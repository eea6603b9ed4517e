# Override these with --extra-vars, or in host_vars/ beside the inventory.
curie_directory: "{{ inventory_dir }}"
# The command line on the machine that runs Ansible.
curie_command: "{{ playbook_dir }}/../../bin/curie"
curie_java_options: -Xmx8g
curie_java_home: ""
curie_user: curie
# Nodes that share a machine need different service names, which also name their directories.
curie_service: curie
curie_wait_seconds: 1800
# Set to false when upgrading from a release before 0.3.0, which cannot be drained.
curie_drain: true
# The sites to drain with --force.
curie_forced_sites: []

curie_root: ""
curie_home: "{{ curie_root }}/opt/{{ curie_service }}"
curie_state_directory: "{{ curie_root }}/var/lib/{{ curie_service }}"
curie_environment_file: "{{ curie_root }}/etc/default/{{ curie_service }}"
curie_release_directory: "{{ curie_home }}-releases/{{ curie_archive_file.stat.checksum }}"
