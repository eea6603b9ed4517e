- name: Select the release
  ansible.builtin.file:
    {src: "{{ curie_release_directory }}", dest: "{{ curie_home }}", state: link, follow: false}
