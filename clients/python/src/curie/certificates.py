"""The certificate authorities that a client trusts."""

import contextlib
import os
import pathlib
import ssl


class TrustedCertificates:
    """Follows the changes of `ca_file`, which a rotation of the authority replaces."""

    def __init__(self, ca_file: str | os.PathLike[str] | None) -> None:
        self._path = pathlib.Path(ca_file).absolute() if ca_file else None
        self._content = self._path.read_bytes() if self._path else None
        self._context = ssl.create_default_context(cafile=self._path)

    def load_context(self) -> ssl.SSLContext:
        """Returns the previous context while the file is unreadable or invalid."""
        with contextlib.suppress(OSError):
            if self._path and (content := self._path.read_bytes()) != self._content:
                self._context = ssl.create_default_context(cafile=self._path)
                self._content = content
        return self._context
