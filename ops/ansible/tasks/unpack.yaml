- name: Compute the checksum of curie_archive
  ansible.builtin.stat: {path: "{{ curie_archive }}", follow: true}
  register: curie_archive_file
  failed_when: not curie_archive_file.stat.exists
  delegate_to: localhost
  become: false
  run_once: true
- name: Create the directory of the release
  ansible.builtin.file: {path: "{{ curie_release_directory }}", state: directory, mode: "0755"}
# The marker keeps a repeated run from rewriting the files of a running node.
- name: Unpack the release
  ansible.builtin.unarchive:
    src: "{{ curie_archive }}"
    dest: "{{ curie_release_directory }}"
    extra_opts: [--strip-components=1, --no-same-owner]
    creates: "{{ curie_release_directory }}/.unpacked"
- name: Mark the release as unpacked
  ansible.builtin.copy: {content: "", dest: "{{ curie_release_directory }}/.unpacked", mode: "0644"}
