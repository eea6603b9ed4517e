# Installs curie_archive and starts each node. A node that is already installed keeps its release.
- name: Install the nodes
  hosts: curie
  become: true
  gather_facts: false
  any_errors_fatal: true
  tasks:
    - name: Create the user
      ansible.builtin.user:
        name: curie
        system: true
        home: /var/lib/curie
        create_home: false
        shell: /usr/sbin/nologin
      when: curie_user == "curie"
    - ansible.builtin.import_tasks: tasks/unpack.yaml
    - name: Look for an installed release
      ansible.builtin.stat: {path: "{{ curie_home }}"}
      register: curie_installation
    - ansible.builtin.import_tasks: tasks/activate.yaml
      when: not curie_installation.stat.exists
    - ansible.builtin.import_tasks: tasks/configure.yaml
    - name: Start the node
      ansible.builtin.systemd:
        {name: "{{ curie_service }}", state: started, enabled: true, daemon_reload: true}
    - ansible.builtin.import_tasks: tasks/wait-until-ready.yaml
