# A directory, as an installation by hand leaves it, joins the old releases.
- name: Select the release
  ansible.builtin.shell: |
    set -e
    home={{ curie_home | quote }}
    if [ -d "$home" ] && [ ! -L "$home" ]; then
      mv -T "$home" "$(mktemp -d "$home-releases/manual-XXXXXX")"
    fi
    ln -sfT {{ curie_release_directory | quote }} "$home"
  register: curie_activation
