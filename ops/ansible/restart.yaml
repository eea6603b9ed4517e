# Restarts one node at a time with its current configuration and certificate. With curie_archive,
# it also switches to that release, which must share a wire version with the running one.
- name: Restart the nodes in turn
  hosts: curie
  become: true
  gather_facts: false
  any_errors_fatal: true
  serial: 1
  tasks:
    - ansible.builtin.import_tasks: tasks/unpack.yaml
      when: curie_archive is defined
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
    - name: Stop the node
      ansible.builtin.systemd: {name: "{{ curie_service }}", state: stopped}
    - ansible.builtin.import_tasks: tasks/activate.yaml
      when: curie_archive is defined
    - name: Start the node
      ansible.builtin.systemd: {name: "{{ curie_service }}", state: started, daemon_reload: true}
    - ansible.builtin.import_tasks: tasks/wait-until-ready.yaml
