"""Reads through the gateway with real clients. The argument names the check."""
# mypy: disable-error-code="import"
import os
import subprocess
import sys
import threading
import time
import urllib.request
from pathlib import Path
from typing import Any, Callable

import botocore.session
import pandas as pd
import pyarrow.dataset as ds
import pyarrow.fs
import s3fs
from botocore.config import Config
from botocore.exceptions import ClientError

ENDPOINT = os.environ["AWS_ENDPOINT_URL"]


def put(*arguments: str) -> None:
    subprocess.run(["deskfarm", "put", *arguments], check=True)


def client(**settings: str) -> Any:
    return botocore.session.get_session().create_client("s3", config=Config(signature_version="s3v4"), **settings)


def refusal(call: Callable[..., Any], **arguments: Any) -> str:
    try:
        call(**{"Bucket": "deskfarm", **arguments})
    except ClientError as error:
        return str(error.response["Error"]["Code"])
    return "none"


def files() -> None:
    frame = pd.DataFrame({"claim": [f"C{n}" for n in range(200_000)], "paid": [n % 10 for n in range(200_000)]})
    os.mkdir("files")
    frame.to_csv("files/paid.csv", index=False)
    frame.to_parquet("files/paid.parquet", row_group_size=30_000)
    put("files", "/files", "--chunk-size", "200000")
    assert pd.read_csv("s3://deskfarm/files/paid.csv").equals(frame)
    assert pd.read_parquet("s3://deskfarm/files/paid.parquet").equals(frame)
    s3 = pyarrow.fs.S3FileSystem(endpoint_override=ENDPOINT)
    assert ds.dataset("deskfarm/files/paid.parquet", filesystem=s3).to_table().to_pandas().equals(frame)


def protocol() -> None:
    text = b"".join(b"%07d\n" % n for n in range(50_000))
    Path("text").write_bytes(text)
    put("text", "/p/text", "--chunk-size", "100000")
    s3 = client()
    key = {"Bucket": "deskfarm", "Key": "p/text"}
    for asked, expected in [("0-0", text[:1]), ("99990-300010", text[99_990:300_011]), ("-5", text[-5:]),
                            ("399990-", text[399_990:]), ("7-999999999", text[7:])]:
        assert s3.get_object(**key, Range="bytes=" + asked)["Body"].read() == expected, asked
    tag = s3.head_object(**key)["ETag"]
    assert [(each["Key"], each["ETag"]) for each in s3.list_objects_v2(Bucket="deskfarm", Prefix="p/")["Contents"]] \
        == [("p/text", tag)]
    assert [bucket["Name"] for bucket in s3.list_buckets()["Buckets"]] == ["deskfarm"]
    assert urllib.request.urlopen(s3.generate_presigned_url("get_object", key)).read() == text
    assert refusal(s3.get_object, **key, Range="bytes=400000-") == "InvalidRange"
    assert refusal(s3.get_object, **key, IfMatch='"other"') == "PreconditionFailed"
    assert refusal(s3.get_object, **key, IfNoneMatch=tag) == "304"
    for absent in ["p", "p/", "p/t*", "p//text", "p/text/"]:
        assert refusal(s3.get_object, Key=absent) == "NoSuchKey", absent
    assert refusal(s3.get_object, Bucket="other", Key="p/text") == "NoSuchBucket"
    assert refusal(s3.get_object_tagging, **key) == "NotImplemented"
    assert refusal(s3.put_object, **key, Body=b"x") == "AccessDenied"
    assert refusal(s3.delete_object, **key) == "AccessDenied"
    wrong = client(aws_access_key_id=os.environ["AWS_ACCESS_KEY_ID"], aws_secret_access_key="wrong")
    assert refusal(wrong.get_object, **key) == "SignatureDoesNotMatch"


def versions() -> None:
    """Two readers go round while the output is replaced. Version n has n + 2 parts, each of one row that says n."""
    def publish(version: int) -> None:
        os.mkdir(f"v{version}")
        for part in range(version + 2):
            Path(f"v{version}/part-{part}").write_text(f"version\n{version}\n")
        put(f"v{version}", "/out", "--replace")

    def column(bucket: str, s3: Any) -> Any:
        return ds.dataset(bucket + "/out", filesystem=s3, format="csv").to_table()[0].to_pylist()

    results: set[tuple[int, ...]] = set()
    last = (3,) * 5

    def read() -> None:
        s3 = pyarrow.fs.S3FileSystem(endpoint_override=ENDPOINT)
        deadline = time.time() + 120
        while last not in results and time.time() < deadline:
            try:
                results.add(tuple(column(f"deskfarm-{time.time_ns()}", s3)))
            except OSError:
                pass

    publish(1)
    paused = client()
    assert refusal(paused.get_object, Key="out/part-0") == "none"
    readers = [threading.Thread(target=read) for _ in range(2)]
    for reader in readers:
        reader.start()
    publish(2)
    publish(3)
    for reader in readers:
        reader.join()
    assert last in results and results <= {(n,) * (n + 2) for n in (1, 2, 3)}, results
    assert refusal(client().list_objects_v2, Prefix="out/") == "PreconditionFailed"
    assert refusal(paused.get_object, Key="out/part-1") == "PreconditionFailed"

    put("v1/part-0", "/alone.csv")
    assert pd.read_csv("s3://deskfarm/alone.csv").version[0] == 1
    put("v2/part-0", "/alone.csv", "--replace")
    assert refusal(paused.get_object, Key="alone.csv", Range="bytes=8-") == "PreconditionFailed"
    assert pd.read_csv("s3://deskfarm/alone.csv").version[0] == 2


def days() -> None:
    """A pattern over several folders never leaves out one that was replaced."""
    def matches(bucket: str) -> int:
        return len(s3fs.S3FileSystem(skip_instance_cache=True).glob(bucket + "/days/*/part-*"))

    os.mkdir("day")
    Path("day/part-0").write_text("1\n")
    put("day", "/days/1")
    put("day", "/days/2")
    assert matches("deskfarm") == 2
    Path("day/part-0").write_text("2\n")
    put("day", "/days/1", "--replace")
    assert matches("deskfarm-days") == 2
    try:
        sys.exit(f"found {matches('deskfarm')} of 2, with no error")
    except ValueError as error:
        assert "/days/1 has changed" in str(error), error


if __name__ == "__main__":
    {"files": files, "protocol": protocol, "versions": versions, "days": days}[sys.argv[1]]()
