"""`talvik credentials`, and the TLS that etcd and its supervisors then require."""

import socket
import ssl
import subprocess

import pytest

from etcd_cluster import CLIENT_PORT, PEER_PORT, SUPERVISOR_PORT, EtcdCluster, LoopbackNetwork
from harness import BINARY, TIMEOUT_SECONDS

# An HTTP/2 client preface and an empty SETTINGS frame. Every listener answers an accepted client.
GREETING = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + bytes([0, 0, 0, 4, 0, 0, 0, 0, 0])


def run_credentials(*arguments):
    return subprocess.run([BINARY, "credentials", *arguments], capture_output=True, text=True)


def read_files(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir()}


def is_accepted(cluster, port, identity):
    """`identity` is the path of a certificate and its key without their suffixes, or None."""
    context = ssl.create_default_context(cafile=cluster.directory / "credentials/ca.crt")
    if port != PEER_PORT:
        context.set_alpn_protocols(["h2"])
    if identity:
        context.load_cert_chain(*(cluster.directory / (identity + suffix)
                                  for suffix in (".crt", ".key")))
    address = cluster.network.get_address(0)
    with socket.create_connection((address, port), timeout=TIMEOUT_SECONDS) as connection:
        try:
            with context.wrap_socket(connection, server_hostname=address) as stream:
                stream.sendall(b"GET /version HTTP/1.0\r\n\r\n" if port == PEER_PORT else GREETING)
                return stream.recv(1) != b""
        except (ssl.SSLError, ConnectionError):
            return False


def test_secrets_are_private_and_unique(tmp_path):
    for name in ("first", "second"):
        assert run_credentials(tmp_path / name, "10.1.2.3", "daq1.example").returncode == 0
    first, second = read_files(tmp_path / "first"), read_files(tmp_path / "second")
    assert set(first) == {"secret", "api_token", "ca.crt", "etcd.crt", "etcd.key", "client.crt",
                          "api.crt", "api.key", "client.key"}
    assert len({*first.values(), *second.values()}) == 18
    for name in (".", "secret", "api_token", "etcd.key", "client.key", "api.key"):
        assert (tmp_path / "first" / name).stat().st_mode & 0o077 == 0


def test_existing_file_is_never_overwritten(tmp_path):
    (tmp_path / "client.key").write_text("previous")
    result = run_credentials(tmp_path)
    assert result.returncode == 2
    assert "client.key exists" in result.stderr
    assert read_files(tmp_path) == {"client.key": b"previous"}


def test_malformed_host_is_refused(tmp_path):
    result = run_credentials(tmp_path / "output", "a,DNS:b")
    assert result.returncode == 2
    assert "a,DNS:b" in result.stderr
    assert not (tmp_path / "output").exists()


def test_certificate_of_another_host_is_refused_at_start(tmp_path):
    security = run_credentials(tmp_path / "credentials", "10.1.2.3").stdout
    with EtcdCluster(tmp_path, LoopbackNetwork(), settings=security) as cluster:
        result = subprocess.run(cluster.get_supervisor_command(0), capture_output=True, text=True,
                                timeout=TIMEOUT_SECONDS)
    assert result.returncode == 2
    assert "is not valid for host" in result.stderr


@pytest.fixture
def secured_members(tmp_path):
    with EtcdCluster(tmp_path, LoopbackNetwork()) as cluster:
        cluster.write_config(cluster.generate_credentials())
        cluster.start_all()
        yield cluster


def test_every_port_requires_a_certificate_of_the_cluster(secured_members):
    secured_members.generate_credentials("foreign")
    for port in (CLIENT_PORT, PEER_PORT, SUPERVISOR_PORT):
        assert is_accepted(secured_members, port, "credentials/etcd")
        assert not is_accepted(secured_members, port, None)
        assert not is_accepted(secured_members, port, "foreign/etcd")
    assert is_accepted(secured_members, CLIENT_PORT, "credentials/client")
    assert not is_accepted(secured_members, PEER_PORT, "credentials/client")


def test_client_without_tls_cannot_read(secured_members):
    secured_members.append_entries(3)
    assert len(secured_members.check_log()) == 3
    secured_members.write_config("")
    assert secured_members.is_unavailable()
