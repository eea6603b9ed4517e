# Switches one whole site at a time to curie_archive, while its clients use the other sites.
- name: Upgrade the sites in turn
  hosts: curie
  become: true
  gather_facts: false
  any_errors_fatal: true
  tasks:
    - name: Refuse a --limit that selects a part of a site
      ansible.builtin.assert:
        that: >-
          groups.curie | map("extract", hostvars) | selectattr("curie_site", "==", curie_site)
          | map(attribute="inventory_hostname") | difference(ansible_play_hosts_all) | length == 0
        quiet: true
    - ansible.builtin.import_tasks: tasks/unpack.yaml
    - ansible.builtin.import_tasks: tasks/configure.yaml
    - ansible.builtin.include_tasks: tasks/upgrade-site.yaml
      loop: "{{ ansible_play_hosts_all | map('extract', hostvars, 'curie_site') | unique }}"
      loop_control: {loop_var: curie_upgraded_site}
