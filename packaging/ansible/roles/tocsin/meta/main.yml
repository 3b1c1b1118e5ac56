---
galaxy_info:
  author: tocsin
  description: Installs Tocsin and joins a fleet.
  license: GPL-3.0-or-later
  min_ansible_version: "2.14"
  platforms:
    - name: Debian
      versions: [all]
dependencies: []
