# Checks what a restart needs, and finds the state in which an earlier run has left the node.
- name: Check the node's configuration in curie_directory
  ansible.builtin.command:
    argv: ["{{ curie_command }}", server, --check, --config, "{{ curie_directory }}/{{ curie_site }}/node{{ curie_node_id }}/curie.yaml"]
  delegate_to: localhost
  become: false
  changed_when: false
- name: Check that the release runs with curie_java_home
  ansible.builtin.command:
    argv: ["{{ curie_release_directory if curie_archive is defined else curie_home }}/bin/curie", --version]
  environment: {JAVA_HOME: "{{ curie_java_home }}", CURIE_JAVA_OPTIONS: ""}
  changed_when: false
- name: Look for the installed release
  ansible.builtin.stat: {path: "{{ curie_home }}"}
  register: curie_installation
- when: curie_archive is defined and curie_installation.stat.exists and not curie_installation.stat.islnk
  block:
    - name: Find the file system of the releases
      ansible.builtin.stat: {path: "{{ curie_release_directory }}"}
      register: curie_release
    - name: Check that a link can replace curie_home
      ansible.builtin.assert:
        that: curie_installation.stat.isdir and curie_installation.stat.dev == curie_release.stat.dev
        fail_msg: "{{ curie_home }} must be a link, or a directory on the file system of {{ curie_home }}-releases"
        quiet: true
- name: Read the state of the service
  ansible.builtin.command: {argv: [systemctl, show, "{{ curie_service }}"]}
  register: curie_unit
  changed_when: false
- name: Ask whether the node is ready
  ansible.builtin.uri:
    url: "{{ curie_url }}/readyz"
    ca_path: "{{ curie_directory + '/ca.pem' if curie_url.startswith('https:') else omit }}"
    use_proxy: false
  delegate_to: localhost
  become: false
  register: curie_probe
  failed_when: false
- name: Note the state of the node
  ansible.builtin.set_fact:
    curie_is_running: "{{ 'ActiveState=active' in curie_unit.stdout_lines }}"
    curie_is_ready: "{{ curie_probe.status | default(0) == 200 }}"
