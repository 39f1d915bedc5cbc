"""The manual's commands create certificates that strict verifiers accept, as Python 3.13 is."""

import re
import subprocess

from harness.programs import REPOSITORY


def test_documented_certificates_pass_a_strict_verification(tmp_path):
    manual = (REPOSITORY / "docs/security.md").read_text()
    [commands] = re.findall(r"```sh\n(KEY=.*?)```", manual, re.DOTALL)
    subprocess.run(["bash", "-euo", "pipefail", "-c", commands], cwd=tmp_path, check=True)
    result = subprocess.run(["openssl", "verify", "-x509_strict", "-CAfile", "ca.pem", "node.pem"],
                            cwd=tmp_path, capture_output=True, text=True)
    assert result.stdout == "node.pem: OK\n", result.stderr
