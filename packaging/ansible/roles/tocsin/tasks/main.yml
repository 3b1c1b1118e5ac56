---
- name: Copy the package
  ansible.builtin.copy:
    src: "{{ tocsin_package_file }}"
    dest: "/var/cache/{{ tocsin_package_file | basename }}"
    mode: "0644"
  when: tocsin_package_file | length > 0

- name: Install the Debian package
  ansible.builtin.apt:
    deb: "/var/cache/{{ tocsin_package_file | basename }}"
  when: tocsin_package_file.endswith(".deb")

- name: Install the RPM
  ansible.builtin.dnf:
    name: "/var/cache/{{ tocsin_package_file | basename }}"
    disable_gpg_check: true
  when: tocsin_package_file.endswith(".rpm")

- name: Install the package from a repository
  ansible.builtin.package:
    name: tocsin
  when: tocsin_package_file | length == 0

- name: Join the fleet
  ansible.builtin.command:
    argv: "{{ ['tocsin', 'join', '-', '--json'] + tocsin_join_arguments }}"
    stdin: "{{ tocsin_token }}"
  register: tocsin_join
  changed_when: tocsin_join.rc == 0 and (tocsin_join.stdout | from_json).changed
  failed_when: false
  no_log: true
  when: tocsin_token | length > 0

# no_log hides the token, and with it the error.
- name: Report a failed join
  ansible.builtin.fail:
    msg: "{{ tocsin_join.stderr | default('tocsin join did not run') }}"
  when: tocsin_join is not skipped and tocsin_join.rc != 0

- name: Start the agent
  ansible.builtin.systemd:
    name: "{{ item }}"
    enabled: true
    state: started
  loop: "{{ ['tocsin'] + (['tocsin-metrics'] if tocsin_enables_metrics | bool else []) }}"

- name: Adopt the listening units
  when: tocsin_adopts_all | bool
  block:
    - name: Read the configuration's checksum
      ansible.builtin.stat:
        path: /etc/tocsin/tocsin.toml
      register: tocsin_old_config

    - name: Adopt them in observe mode
      ansible.builtin.command: tocsin service adopt --all --apply
      changed_when: false

    - name: Compare the configuration's checksum
      ansible.builtin.stat:
        path: /etc/tocsin/tocsin.toml
      register: tocsin_new_config
      changed_when: tocsin_new_config.stat.checksum != tocsin_old_config.stat.checksum
