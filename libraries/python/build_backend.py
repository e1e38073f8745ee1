"""A PEP 517 backend without dependencies, so that pip installs this directory offline."""

import base64
import hashlib
import io
import tarfile
import tomllib
import zipfile
from pathlib import Path

PROJECT = tomllib.loads(Path("pyproject.toml").read_text())["project"]
BASE_NAME = f"{PROJECT['name']}-{PROJECT['version']}"
METADATA = (
    f"Metadata-Version: 2.1\nName: {PROJECT['name']}\nVersion: {PROJECT['version']}\n"
    f"Summary: {PROJECT['description']}\nRequires-Python: {PROJECT['requires-python']}\n"
)
PACKAGE_PATHS = sorted(path for path in Path("tierstore").iterdir() if path.is_file())


def build_wheel(wheel_directory: str, config_settings: object = None, metadata_directory: object = None) -> str:
    contents = {str(path): path.read_bytes() for path in PACKAGE_PATHS}
    contents[f"{BASE_NAME}.dist-info/METADATA"] = METADATA.encode()
    contents[f"{BASE_NAME}.dist-info/WHEEL"] = b"Wheel-Version: 1.0\nGenerator: tierstore\nRoot-Is-Purelib: true\nTag: py3-none-any\n"
    wheel_name, record_name, record = f"{BASE_NAME}-py3-none-any.whl", f"{BASE_NAME}.dist-info/RECORD", ""
    with zipfile.ZipFile(Path(wheel_directory, wheel_name), "w", zipfile.ZIP_DEFLATED) as wheel:
        for name, content in contents.items():
            wheel.writestr(name, content)
            digest = base64.urlsafe_b64encode(hashlib.sha256(content).digest()).rstrip(b"=").decode()
            record += f"{name},sha256={digest},{len(content)}\n"
        wheel.writestr(record_name, f"{record}{record_name},,\n")
    return wheel_name


def build_sdist(sdist_directory: str, config_settings: object = None) -> str:
    archive_name = f"{BASE_NAME}.tar.gz"
    with tarfile.open(Path(sdist_directory, archive_name), "w:gz") as archive:
        for path in [Path("pyproject.toml"), Path("build_backend.py"), *PACKAGE_PATHS]:
            archive.add(path, f"{BASE_NAME}/{path}")
        header = tarfile.TarInfo(f"{BASE_NAME}/PKG-INFO")
        header.size = len(METADATA.encode())
        archive.addfile(header, io.BytesIO(METADATA.encode()))
    return archive_name
