# Restarts one node at a time with its current configuration and certificate. With curie_archive,
# it also switches to that release, which must share a wire version with the running one.
- name: Check all nodes, and start the stopped ones
  hosts: curie
  become: true
  gather_facts: false
  any_errors_fatal: true
  tasks:
    - ansible.builtin.import_tasks: tasks/unpack.yaml
      when: curie_archive is defined
    - ansible.builtin.import_tasks: tasks/inspect.yaml
    - name: Group the nodes by their state
      ansible.builtin.group_by:
        key: "{{ 'curie_ready' if curie_is_ready else 'curie_unready' }}"
      changed_when: false
    - when: not curie_is_running
      block:
        - ansible.builtin.import_tasks: tasks/configure.yaml
        - ansible.builtin.import_tasks: tasks/restart-node.yaml

# A site cannot spare a ready node while another one is not ready.
- name: Restart the nodes in turn
  hosts: "{{ groups.curie_unready | default([]) + groups.curie }}"
  become: true
  gather_facts: false
  any_errors_fatal: true
  serial: 1
  tasks:
    - ansible.builtin.import_tasks: tasks/configure.yaml
    - name: Wait until the site can spare the node
      ansible.builtin.command:
        argv: ["{{ curie_command }}", node, ok-to-stop, "{{ curie_node_id }}", -d, "{{ curie_directory }}", --site, "{{ curie_site }}"]
      delegate_to: localhost
      become: false
      register: curie_stop_check
      until: curie_stop_check.rc == 0
      retries: "{{ curie_wait_seconds | int // 3 }}"
      delay: 1
      changed_when: false
    - ansible.builtin.import_tasks: tasks/restart-node.yaml
