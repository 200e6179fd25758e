"""MinIO on loopback, as the S3 service of the backup tests."""

import base64
import fcntl
import hashlib
import hmac
import os
import shutil
import subprocess
import time
import urllib.request
from pathlib import Path

from .cluster_directory import REPOSITORY
from .postgres import reserve_port
from .waiting import wait_until

BUCKET = "test"
ACCESS_KEY_ID = "hexad-test"
SECRET_ACCESS_KEY = "hexad-test-secret"


def find_minio() -> Path | None:
    """Installs conda-forge's build on the first call. Returns None if there is neither MinIO nor micromamba."""
    if installed_binary := shutil.which("minio"):
        return Path(installed_binary)
    prefix = REPOSITORY / "build/minio"
    prefix.parent.mkdir(exist_ok=True)
    with open(prefix.with_suffix(".lock"), "w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not (prefix / "bin/minio").exists():
            if not shutil.which("micromamba"):
                return None
            shutil.rmtree(prefix, ignore_errors=True)
            subprocess.run(["micromamba", "create", "--yes", "--quiet", "--prefix", prefix, "--channel", "conda-forge",
                            "minio-server"], check=True)
    return prefix / "bin/minio"


class Minio:
    """A server with the one bucket BUCKET."""

    def __init__(self, binary: Path, directory: Path):
        self.data_directory = directory / "data"
        (self.data_directory / BUCKET).mkdir(parents=True)
        environment = {"HOME": str(directory), "MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "GOMAXPROCS": "2",
                       "MINIO_ROOT_USER": ACCESS_KEY_ID, "MINIO_ROOT_PASSWORD": SECRET_ACCESS_KEY,
                       "PATH": os.environ["PATH"]}
        with reserve_port() as port, open(directory / "log", "w") as log_file:
            self.endpoint = f"http://127.0.0.1:{port}"
            self.process = subprocess.Popen([binary, "server", "--address", f"127.0.0.1:{port}", self.data_directory],
                                            env=environment, stdout=log_file, stderr=log_file)
            try:
                wait_until(self.is_ready, "MinIO is ready")
            except BaseException:
                self.kill_process()
                raise

    def is_ready(self) -> bool:
        assert self.process.poll() is None, "MinIO has exited"
        try:
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            opener.open(f"{self.endpoint}/minio/health/cluster", timeout=5).close()
        except OSError:
            return False
        return True

    def send_request(self, method: str, target: str, body: bytes = b"", headers: dict[str, str] | None = None) -> str:
        """`target` is the path and the query, whose parameters are sorted. Returns the response's body."""
        path, _, query = target.partition("?")
        timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        body_hash = hashlib.sha256(body).hexdigest()
        headers = (headers or {}) | {
            "content-md5": base64.b64encode(hashlib.md5(body).digest()).decode(),
            "host": self.endpoint.removeprefix("http://"), "x-amz-content-sha256": body_hash, "x-amz-date": timestamp}
        names = sorted(headers)
        canonical_request = "\n".join([method, "/" + path, query, *(f"{name}:{headers[name]}" for name in names), "",
                                       ";".join(names), body_hash])
        scope = f"{timestamp[:8]}/us-east-1/s3/aws4_request"
        request_hash = hashlib.sha256(canonical_request.encode()).hexdigest()
        digest = f"AWS4{SECRET_ACCESS_KEY}".encode()
        for text in [*scope.split("/"), f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{request_hash}"]:
            digest = hmac.digest(digest, text.encode(), "sha256")
        headers["authorization"] = (f"AWS4-HMAC-SHA256 Credential={ACCESS_KEY_ID}/{scope}, "
                                    f"SignedHeaders={';'.join(names)}, Signature={digest.hex()}")
        request = urllib.request.Request(f"{self.endpoint}/{target}", body or None, headers, method=method)
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60) as response:
            return response.read().decode()

    def get_variables(self) -> dict[str, str]:
        return {"AWS_ENDPOINT_URL_S3": self.endpoint, "AWS_ACCESS_KEY_ID": ACCESS_KEY_ID, "AWS_REGION": "us-east-1",
                "AWS_SECRET_ACCESS_KEY": SECRET_ACCESS_KEY, "AWS_SESSION_TOKEN": "", "no_proxy": "127.0.0.1"}

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()
