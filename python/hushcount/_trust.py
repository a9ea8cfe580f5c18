"""Which servers pass for nodes of the cluster."""

import re
import ssl
from datetime import datetime
from pathlib import Path
from typing import Any

_RETIREMENT = re.compile(r"CN=(.+) refuses join secrets from before (\S+)")


class Trust:
    """The authorities in a ca.pem, less the join secrets that its lines of text call retired."""

    def __init__(self, ca: str | None) -> None:
        self.context = ssl.create_default_context(cafile=ca)
        self._retired = [
            (((("commonName", name),),), datetime.strptime(before, "%Y-%m-%dT%H:%M:%S%z").timestamp())
            for name, before in _RETIREMENT.findall(Path(ca).read_text("latin-1") if ca else "")
        ]

    def refuse_retired(self, link: Any) -> None:
        """Comes after the handshake, and before anything is sent."""
        if not self._retired or not hasattr(link, "_sslobj"):
            return
        # The public method came only with Python 3.13, and does not decode the certificates.
        for issuer in (certificate.get_info() for certificate in link._sslobj.get_verified_chain()[1:-1]):
            valid_from = ssl.cert_time_to_seconds(issuer["notBefore"])
            if any(issuer["issuer"] == authority and valid_from < before for authority, before in self._retired):
                raise ssl.SSLCertVerificationError(1, "its certificate comes from a retired join secret")
