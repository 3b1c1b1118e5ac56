"""A fleet on loopback that is founded with `fleet create` and grows with `tocsin join`."""

import json

from harness.cluster import Host, PortReservations, run_tocsin, wait_until


class JoinedFleet:
    def __init__(self, directory, *grant_options):
        directory.mkdir()
        self.directory = directory
        self.ports = PortReservations()
        self.hosts = []
        self.key_path = directory / "operator.key"
        run_tocsin("key", "generate", self.key_path)
        self.issuer = self.create_host()
        options = ["--name", "first", "--site", "Hull", "--key", self.key_path, *grant_options]
        address = f"127.0.0.1:{self.issuer.peer_port}"
        self.founding_token = run_tocsin("fleet", "create", "--address", address, *options).stdout
        self.run_join(self.issuer, self.founding_token, "first", "--new-fleet")
        self.start_host(self.issuer)

    def create_host(self):
        directory = self.directory / f"host-{len(self.hosts)}"
        self.hosts.append(Host(directory, self.ports.reserve_ports(), self.ports.reserve_ports()))
        return self.hosts[-1]

    def create_token(self, *options):
        return self.issuer.query("token", "create", *options)

    def run_join(self, host, token, name, *options, check=True):
        location = ["--directory", host.directory, "--port", host.peer_port, "--name", name]
        return run_tocsin("join", token, *location, "--no-start", "--json", *options, check=check)

    def start_host(self, host):
        host.start()
        host.wait_until_serving()

    def join_host(self, token, name, toy=None):
        host = self.create_host()
        assert json.loads(self.run_join(host, token["token"], name).stdout)["host"] == name
        if toy is not None:
            host.add_toy(toy)
        self.start_host(host)
        return host

    def get_join_error(self, token, name, *options):
        """Also checks that the failure has left no file behind."""
        host = self.create_host()
        result = self.run_join(host, token, name, *options, check=False)
        assert result.returncode == 1, result.stdout
        assert not host.config_path.exists()
        return result.stderr

    def list_running_hosts(self):
        return [host for host in self.hosts if host.process is not None]

    def wait_for_names(self, expected_names, hosts=None):
        for host in hosts or self.list_running_hosts():
            wait_until(lambda host=host: list_names(host) == set(expected_names))

    def wait_for_witness_count(self, expected_count):
        for host in self.list_running_hosts():
            host.wait_for_status(lambda status: count_witnesses(status) == expected_count)

    def sign_next_roster(self, action, *options, check=True):
        exported_path, signed_path = self.directory / "fleet.roster", self.directory / "next.signed"
        self.issuer.run("roster", "export", "-o", exported_path)
        options = [exported_path, "--key", self.key_path, "-o", signed_path, *options]
        result = run_tocsin("issuer", action, *options, check=check)
        return signed_path if check else result

    def close(self):
        for host in self.hosts:
            host.stop()
            if host.log_path.exists():
                print(f"{host.log_path}:\n{host.log_path.read_text(errors='replace')[-1500:]}")
        self.ports.close()


def count_witnesses(status):
    return status["lease"]["sampled_peer_count"] + (not status["enrolment"]["on_probation"])


def list_names(host):
    return {entry["name"] for entry in host.query("roster", "show")["hosts"]}


def sign_policy(key_path, text):
    source_path, signed_path = key_path.with_name("policy.toml"), key_path.with_name(
        "policy.signed"
    )
    source_path.write_text(text)
    run_tocsin("policy", "sign", source_path, "--key", key_path, "-o", signed_path)
    return signed_path
