"""Certificates from the `openssl` program, as an operator would create them."""

import dataclasses
import pathlib
import subprocess

KEY_OPTIONS = {"ec": ["ec", "-pkeyopt", "ec_paramgen_curve:P-256"], "rsa": ["rsa:2048"]}


def run_openssl(*arguments, stdin=None):
    command = ["openssl", *map(str, arguments)]
    return subprocess.run(command, input=stdin, check=True, capture_output=True).stdout


@dataclasses.dataclass
class Certificate:
    path: pathlib.Path
    key_path: pathlib.Path


class CertificateAuthority:
    def __init__(self, directory):
        directory.mkdir()
        self.path = directory / "ca.pem"
        self._key_path = directory / "ca.key"
        run_openssl("req", "-x509", "-newkey", *KEY_OPTIONS["ec"], "-noenc", "-days", 365,
                    "-subj", f"/O={directory.name}", "-keyout", self._key_path, "-out", self.path)

    def sign_authority(self, authority, days):
        """Replaces the certificate of `authority`, which may be this one, by one issued here."""
        request = run_openssl("req", "-new", "-key", authority._key_path,
                              "-subj", f"/O={authority.path.parent.name}",
                              "-addext", "basicConstraints=critical,CA:TRUE")
        authority.path.write_bytes(run_openssl(
            "x509", "-req", "-CA", self.path, "-CAkey", self._key_path, "-days", days,
            "-copy_extensions", "copy", stdin=request))

    def issue_certificate(self, name, hosts="IP:127.0.0.1", days=30, key_type="ec",
                          usage="serverAuth,clientAuth"):
        """Creates or replaces NAME.pem and NAME.key. It has expired if `days` is negative."""
        certificate = Certificate(self.path.with_name(f"{name}.pem"),
                                  self.path.with_name(f"{name}.key"))
        request = run_openssl("req", "-newkey", *KEY_OPTIONS[key_type], "-noenc",
                              "-subj", f"/O={name}", "-addext", f"subjectAltName={hosts}",
                              "-addext", f"extendedKeyUsage={usage}",
                              "-keyout", certificate.key_path)
        run_openssl("x509", "-req", "-CA", self.path, "-CAkey", self._key_path, "-days", days,
                    "-copy_extensions", "copy", "-out", certificate.path, stdin=request)
        return certificate
