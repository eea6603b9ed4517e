- name: Drain {{ curie_upgraded_site }}
  ansible.builtin.command:
    argv: >-
      {{ [curie_command, "site", "drain", "-d", curie_directory, "--site", curie_upgraded_site, "--wait", curie_wait_seconds]
         + (["--force"] if curie_upgraded_site in curie_forced_sites else []) }}
  delegate_to: localhost
  become: false
  run_once: true
  when: curie_drain | bool and curie_upgraded_site in curie_serving_sites
- ansible.builtin.import_tasks: restart-node.yaml
  when: curie_site == curie_upgraded_site and not (curie_has_release and curie_is_ready)
- name: Resume {{ curie_upgraded_site }}
  ansible.builtin.command:
    argv: ["{{ curie_command }}", site, resume, -d, "{{ curie_directory }}", --site, "{{ curie_upgraded_site }}", --wait, "{{ curie_wait_seconds }}"]
  delegate_to: localhost
  become: false
  run_once: true
