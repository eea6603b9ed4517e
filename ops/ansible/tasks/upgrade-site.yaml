- name: Drain {{ curie_upgraded_site }}
  ansible.builtin.command:
    argv: >-
      {{ [curie_command, "site", "drain", "-d", curie_directory, "--site", curie_upgraded_site, "--wait", curie_wait_seconds]
         + (["--force"] if curie_upgraded_site in curie_forced_sites else []) }}
  delegate_to: localhost
  become: false
  run_once: true
  when: curie_drain | bool
- when: curie_site == curie_upgraded_site
  block:
    - name: Stop the node
      ansible.builtin.systemd: {name: "{{ curie_service }}", state: stopped}
    - ansible.builtin.import_tasks: activate.yaml
    - name: Start the node
      ansible.builtin.systemd: {name: "{{ curie_service }}", state: started, daemon_reload: true}
    - ansible.builtin.import_tasks: wait-until-ready.yaml
- name: Resume {{ curie_upgraded_site }}
  ansible.builtin.command:
    argv: ["{{ curie_command }}", site, resume, -d, "{{ curie_directory }}", --site, "{{ curie_upgraded_site }}", --wait, "{{ curie_wait_seconds }}"]
  delegate_to: localhost
  become: false
  run_once: true
