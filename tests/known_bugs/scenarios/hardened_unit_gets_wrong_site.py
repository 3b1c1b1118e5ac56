"""In a unit without AF_NETLINK, a transparent service does not see its client's destination.

The host has two addresses, each with its own <VirtualHost>, and Apache's unit has the usual
RestrictAddressFamilies=. The supervisor then cannot read the guard's tag, and silently reports the
primary address. --control also permits AF_NETLINK.
"""

from daemons_common import IS_CONTROL, create_host, poll_until, read_output, run_check

SITES = {"192.0.2.1": "staff", "192.0.2.3": "customers"}
FAMILIES = "AF_UNIX AF_INET AF_INET6" + (" AF_NETLINK" if IS_CONTROL else "")


def measure():
    with create_host() as host:
        host.run_shell("ip address add 192.0.2.3/24 dev server0")
        for address, name in SITES.items():
            host.write_file(f"/var/www/{name}/index.html", name)
            site = f"<VirtualHost {address}:80>\nDocumentRoot /var/www/{name}\n</VirtualHost>\n"
            host.write_file(f"/etc/apache2/sites-enabled/{name}.conf", site)
        host.write_file(
            "/etc/systemd/system/apache2.service.d/hardening.conf",
            f"[Service]\nRestrictAddressFamilies={FAMILIES}\n",
        )
        host.install_example("apache")
        host.start_unit("apache2")

        def fetch_page(address):
            return read_output(host, f"ip netns exec client curl -s -m 5 {address}")[:20]

        pages = {address: poll_until(lambda: fetch_page(address), 20) for address in SITES}
        assert all(pages.values()), pages
        return SITES, pages


run_check(measure)
