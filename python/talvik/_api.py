"""A read-only client of a cluster's HTTP API."""

import contextlib
import http.client
import json
import os
import socket
import ssl
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from ._reader import InputError

PathArgument = str | os.PathLike[str]

_REQUEST_TIMEOUT_S = 2
_CERTIFICATE_NAME = "talvik-api"


class ApiClient:
    """Its requests raise ConnectionError for a failure that may pass, and otherwise InputError."""

    def __init__(self, cluster: PathArgument, token: str | None, ca_file: PathArgument | None,
                 read_timeout_s: float = _REQUEST_TIMEOUT_S):
        self._read_timeout_s = read_timeout_s
        self._headers: dict[str, str] = {}
        if isinstance(cluster, str) and cluster.startswith(("http://", "https://")):
            self._manager_urls = [cluster]
        else:
            # Imported here, so that reading files needs neither OpenSSL nor the HTTP library.
            from ._cluster import read_cluster_file

            path = os.fspath(cluster)
            try:
                self._manager_urls, file_token, tls_directory, cluster_tag = read_cluster_file(path)
            except ValueError as error:
                raise InputError(str(error)) from None
            # Another cluster may have taken over the ports of a stopped one.
            self._headers["Talvik-Cluster"] = cluster_tag
            token = token or file_token
            ca_file = ca_file or (Path(tls_directory, "ca.crt") if tls_directory else None)
        if token:
            self._headers["Authorization"] = f"Bearer {token.strip()}"
        self._tls_context: ssl.SSLContext | None = None
        if self._manager_urls[0].startswith("https://"):
            if ca_file is None:
                raise InputError("an https URL needs ca_file, the cluster's ca.crt")
            try:
                self._tls_context = ssl.create_default_context(cafile=ca_file)
            except OSError as error:
                raise InputError(f"cannot load ca_file={ca_file}: {error}") from None

    def fetch_body(self, url: str, path: str) -> bytes:
        """Returns the body of GET `path` from the node at `url`."""
        connection = http.client.HTTPConnection(urlsplit(url).netloc)
        try:
            with contextlib.closing(connection):
                connection.sock = socket.create_connection((connection.host, connection.port),
                                                           _REQUEST_TIMEOUT_S)
                if self._tls_context:
                    connection.sock = self._tls_context.wrap_socket(
                        connection.sock, server_hostname=_CERTIFICATE_NAME)
                connection.sock.settimeout(self._read_timeout_s)
                connection.request("GET", path, headers=self._headers)
                response = connection.getresponse()
                body = response.read()
        except ssl.SSLCertVerificationError as error:
            raise InputError(f"{url} does not have a certificate of ca_file: {error}") from None
        except (OSError, http.client.HTTPException) as error:
            raise ConnectionError(f"{url}: {error}") from None
        if response.status == 200:
            return body
        message = f"{url} answered {response.status}: {body.decode(errors='replace').strip()}"
        if 400 <= response.status < 500 and response.status != http.HTTPStatus.MISDIRECTED_REQUEST:
            raise InputError(message)
        raise ConnectionError(message)

    def find_managers(self) -> None:
        """Learns the other managers from the given URL, which may be that of a standby."""
        if len(self._manager_urls) == 1:
            self.fetch_document("/v1/status?local=true&nodes=none")

    def fetch_document(self, path: str, min_run: int = 0) -> dict[str, Any]:
        """Returns the JSON of GET `path` from the active manager.

        A manager whose answer has a `run` below `min_run` has been replaced, and is skipped.
        """
        failures = []
        for url in self._manager_urls:
            try:
                document: dict[str, Any] = json.loads(self.fetch_body(url, path))
            except ConnectionError as error:
                failures.append(str(error))
                continue
            if document.get("run", min_run) < min_run:
                failures.append(f"{url} does not know run={min_run}")
                continue
            others = document.get("managers", self._manager_urls)
            self._manager_urls = list(dict.fromkeys([url, *others]))
            return document
        raise ConnectionError("no active manager answered: " + "; ".join(failures))
