"""An S3 client, of a gateway that it starts."""
import hashlib
import hmac
import http.client
import json
import random
import time
from typing import Self
from urllib.parse import quote
from xml.etree import ElementTree

from client import Client
from samples import Tree


class Refusal(Exception):
    """Its argument is the status, or 0 if the connection broke."""


class Gateway:
    def __init__(self, client: Client, *options: object):
        self.client, self.process = client, client.launch("gateway", "--json", *options)
        assert self.process.stdout and self.process.stderr
        self.keys = json.loads(self.process.stdout.readline())
        self.process.stderr.close()
        self.host = self.keys["endpoint"].removeprefix("http://")

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.process.kill()
        self.process.wait()

    def signed(self, path: str, query: str) -> dict[str, str]:
        now = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        headers = {"host": self.host, "x-amz-content-sha256": "UNSIGNED-PAYLOAD", "x-amz-date": now}
        request = "\n".join(["GET", path, query, *(f"{name}:{value}" for name, value in headers.items()), "",
                             ";".join(headers), "UNSIGNED-PAYLOAD"])
        scope = f"{now[:8]}/us-east-1/s3/aws4_request"
        key = b"AWS4" + self.keys["secret_key"].encode()
        digest = hashlib.sha256(request.encode()).hexdigest()
        for text in (*scope.split("/"), f"AWS4-HMAC-SHA256\n{now}\n{scope}\n{digest}"):
            key = hmac.digest(key, text.encode(), "sha256")
        return headers | {"Authorization": f"AWS4-HMAC-SHA256 Credential={self.keys['access_key']}/{scope}, "
                                           f"SignedHeaders={';'.join(headers)}, Signature={key.hex()}"}

    def get(self, path: str, query: str = "", span: range | None = None) -> bytes:
        headers = self.signed(quote(path), query) | ({"Range": f"bytes={span[0]}-{span[-1]}"} if span else {})
        connection, status, body = http.client.HTTPConnection(self.host, timeout=200), 0, b""
        try:
            connection.request("GET", f"{quote(path)}?{query}".rstrip("?"), headers=headers)
            response = connection.getresponse()
            body, status = response.read(), response.status
        except (OSError, http.client.HTTPException):
            pass
        finally:
            connection.close()
        self.client.note(f"call gateway -> {status}", f"{path[:200]} {query[:200]} {span} | {len(body)} bytes")
        if status not in (200, 206):
            raise Refusal(status)
        return body

    def sizes(self, bucket: str, folder: str) -> dict[str, int]:
        """In pages of three keys."""
        sizes, token = dict[str, int](), ""
        while True:
            query = f"{token}list-type=2&max-keys=3&prefix={quote(folder[1:] + '/', safe='')}"
            page = ElementTree.fromstring(self.get(f"/{bucket}", query))
            sizes |= {each.findtext("{*}Key", "")[len(folder):]: int(each.findtext("{*}Size", ""))
                      for each in page.findall("{*}Contents")}
            if not (following := page.findtext("{*}NextContinuationToken")):
                return sizes
            token = f"continuation-token={quote(following, safe='')}&"

    def folder(self, folder: str, draw: random.Random, pause: float = 0) -> Tree:
        """Under a new bucket name, and each file whole or in ranges."""
        bucket, tree = f"deskfarm-{draw.getrandbits(60):x}", {}
        for name, size in self.sizes(bucket, folder).items():
            path, cuts = f"/{bucket}{folder}/{name}", sorted({0, size, *(draw.randint(0, size) for _ in range(3))})
            parts = (self.get(path, span=range(start, end)) for start, end in zip(cuts, cuts[1:]))
            tree[name] = self.get(path) if draw.randrange(2) else b"".join(parts)
            time.sleep(pause)
        return tree
