"""A gateway of this process's own, which holds the credentials and speaks to the cluster."""

import hashlib
import hmac
import http.client
import json
import shutil
import subprocess
import sys
import threading
import time
import urllib.parse
import warnings
from collections.abc import Iterator, Mapping
from contextlib import closing, contextmanager, suppress
from typing import IO

from . import _errors

_ERRORS = {422: _errors.DatabaseError, 500: _errors.InternalError, 503: _errors.OperationalError}
_MOST_REQUEST_BYTES = 4 << 20


class Gateway:
    """Ends at a line on its input or at the input's end, and so with this process, however that goes."""

    def __init__(self, command: str, options: list[str]) -> None:
        program = shutil.which(command)
        if program is None:
            raise _errors.InterfaceError(
                f"The command {command} was not found. Put its folder on the PATH, or set DESKFARM_COMMAND.")
        # In a session of its own, it outlives a Ctrl-C that is meant for one query.
        self._process = subprocess.Popen(
            [program, *options, "gateway", "--json", "--attached"], encoding="utf-8", errors="replace",
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, start_new_session=True)
        assert self._process.stdout
        self._messages: list[str] = []
        relay = threading.Thread(target=self._relay, args=[self._process.stderr], daemon=True)
        relay.start()
        with self._process.stdout as output:
            announcement = next((line for line in output if line.startswith("{")), None)
        if announcement is None:
            self.close()
            relay.join()
            raise _errors.OperationalError("".join(self._messages).strip())
        self._keys: dict[str, str] = json.loads(announcement)
        self._host = urllib.parse.urlsplit(self._keys["endpoint"]).netloc

    def is_running(self) -> bool:
        return self._process.poll() is None

    def close(self) -> None:
        assert self._process.stdin
        with suppress(OSError), self._process.stdin as requests:
            # A fork of this process may hold the pipe open, but is no parent, and so finds nothing running.
            if self.is_running():
                requests.write("\n")
        self._process.wait()

    @contextmanager
    def post(self, request: Mapping[str, object]) -> Iterator[http.client.HTTPResponse]:
        """Leaving early cancels the query."""
        body = json.dumps(request, ensure_ascii=False).encode()
        if len(body) > _MOST_REQUEST_BYTES:
            raise _errors.ProgrammingError("A statement and its parameters may have 4 MB. Put a long list in a table.")
        with closing(http.client.HTTPConnection(self._host)) as connection:
            try:
                connection.request("POST", "/sql", body, self._signed_headers(body))
                response = connection.getresponse()
            except (ConnectionError, http.client.HTTPException) as error:
                raise _errors.OperationalError("The gateway ended before it answered.") from error
            if response.status != 200:
                raise _ERRORS.get(response.status, _errors.ProgrammingError)(response.read().decode().strip())
            if warning := response.getheader("Deskfarm-Warning"):
                warnings.warn(urllib.parse.unquote(warning), _errors.Warning)
            yield response

    def _signed_headers(self, body: bytes) -> dict[str, str]:
        """AWS Signature Version 4."""
        now = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        scope = f"{now[:8]}/{self._keys['region']}/s3/aws4_request"
        request = f"POST\n/sql\n\nhost:{self._host}\nx-amz-date:{now}\n\nhost;x-amz-date\n{_digest(body)}"
        signature = f"AWS4{self._keys['secret_key']}".encode()
        for part in [*scope.split("/"), f"AWS4-HMAC-SHA256\n{now}\n{scope}\n{_digest(request.encode())}"]:
            signature = hmac.digest(signature, part.encode(), "sha256")
        return {
            "x-amz-date": now,
            "Authorization": f"AWS4-HMAC-SHA256 Credential={self._keys['access_key']}/{scope}, "
                             f"SignedHeaders=host;x-amz-date, Signature={signature.hex()}",
        }

    def _relay(self, messages: IO[str]) -> None:
        """A notebook shows only what goes through sys.stderr, such as which PCs a query waits for."""
        with messages:
            for line in messages:
                self._messages = [*self._messages[-20:], line]
                with suppress(OSError, ValueError):
                    print(line, end="", file=sys.stderr)


def _digest(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()
