# build-rpm.sh defines tocsin_version, stage_directory and private_names.
%global __provides_exclude_from ^/usr/lib/tocsin/
%global __requires_exclude ^(%{private_names})[.]so
%global __requires_exclude_from ^/usr/share/
%global __os_install_post %{nil}
%global _build_id_links none
%global _rpmfilename tocsin-%{tocsin_version}-1.x86_64.rpm

Name: tocsin
Version: %{tocsin_version}
Release: 1
Summary: Worm containment with alerts that every host verifies
License: GPL-3.0-or-later
ExclusiveArch: x86_64
Requires(post): coreutils, shadow-utils, systemd
Requires(preun): coreutils, systemd

%description
An agent on each host catches exploits of local services and floods alerts
to its peers. Each peer proves an alert in a sandbox, derives its own filter
and enforces it on the running service.

%install
cp -a %{stage_directory}/tocsin/. %{buildroot}

%post -f %{stage_directory}/post

%preun -f %{stage_directory}/preun

%postun
if [ -d /run/systemd/system ]; then systemctl daemon-reload; fi

%files
%dir /etc/tocsin
/usr/bin/tocsin
/usr/lib/tocsin
/usr/lib/systemd/system/tocsin*
/usr/lib/systemd/system/sysinit.target.wants/tocsin*
/usr/share/tocsin
%doc /usr/share/doc/tocsin
%doc /usr/share/man/man1/tocsin.1.gz
