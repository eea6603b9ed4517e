- name: Create the state directory
  ansible.builtin.file:
    {path: "{{ curie_state_directory }}", state: directory, owner: "{{ curie_user }}", mode: "0700"}
- name: Copy the configuration and certificates
  ansible.builtin.copy:
    {src: "{{ item }}", dest: "{{ curie_state_directory }}/", owner: "{{ curie_user }}", mode: "0600"}
  with_fileglob: "{{ curie_directory }}/{{ curie_site }}/node{{ curie_node_id }}/*"
  diff: false # The files hold the cluster secret and a private key.
- name: Set the JVM's options
  ansible.builtin.copy:
    content: |
      CURIE_JAVA_OPTIONS={{ curie_java_options | quote }}
      JAVA_HOME={{ curie_java_home | quote }}
    dest: "{{ curie_environment_file }}"
    mode: "0644"
- name: Install the service
  ansible.builtin.copy:
    content: |
      {{ lookup("file", playbook_dir + "/../curie.service")
         | replace("/opt/curie", curie_home)
         | replace("/var/lib/curie", curie_state_directory)
         | replace("/etc/default/curie", curie_environment_file)
         | replace("StateDirectory=curie", "StateDirectory=" + curie_service)
         | replace("User=curie", "User=" + curie_user) }}
    dest: "{{ curie_root }}/etc/systemd/system/{{ curie_service }}.service"
    mode: "0644"
