# A failure is reported only after the start, because it ends the play on all hosts.
- ignore_errors: true
  ignore_unreachable: true
  block:
    - name: Stop the node
      ansible.builtin.systemd: {name: "{{ curie_service }}", state: stopped}
      register: curie_stop
    - ansible.builtin.import_tasks: activate.yaml
      when: curie_archive is defined and curie_stop is succeeded and curie_stop is reachable
- name: Start the node
  ansible.builtin.systemd: {name: "{{ curie_service }}", state: started, daemon_reload: true}
- name: Check that the node was stopped and has the release
  ansible.builtin.assert:
    that:
      - curie_stop is succeeded and curie_stop is reachable
      - curie_activation is succeeded and curie_activation is reachable
    quiet: true
- ansible.builtin.import_tasks: wait-until-ready.yaml
