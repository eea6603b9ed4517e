- name: Wait until the node is ready
  ansible.builtin.uri:
    url: "{{ curie_url }}/readyz"
    ca_path: "{{ curie_directory + '/ca.pem' if curie_url.startswith('https:') else omit }}"
    use_proxy: false
  delegate_to: localhost
  become: false
  register: curie_readiness
  until: curie_readiness.status | default(0) == 200
  retries: "{{ curie_wait_seconds | int // 2 }}"
  delay: 2
