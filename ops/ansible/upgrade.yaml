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
    - ansible.builtin.import_tasks: tasks/inspect.yaml
    - name: Note whether an earlier run has switched the node
      ansible.builtin.set_fact:
        curie_has_release: "{{ curie_installation.stat.lnk_target | default('') == curie_release_directory }}"
    # A running node that does not answer this machine may still answer its clients.
    - name: Find the sites that may serve clients with another release
      ansible.builtin.set_fact:
        curie_serving_sites: >-
          {{ ansible_play_hosts_all | map("extract", hostvars) | rejectattr("curie_has_release")
             | selectattr("curie_is_running") | rejectattr("curie_probe.status", "==", 503)
             | map(attribute="curie_site") | unique }}
    - ansible.builtin.import_tasks: tasks/configure.yaml
    # The other sites come first, because a drain needs a site that is ready.
    - ansible.builtin.include_tasks: tasks/upgrade-site.yaml
      loop: >-
        {{ ansible_play_hosts_all | map("extract", hostvars, "curie_site") | unique
           | reject("in", curie_serving_sites) | list + curie_serving_sites }}
      loop_control: {loop_var: curie_upgraded_site}
