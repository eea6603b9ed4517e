"""The errors of the HTTP API."""

TRANSIENT_CODES = frozenset(
    {"no_quorum", "overloaded", "site_behind", "outcome_unknown", "disk_full"}
)

# A site stores these outcomes under the idempotency key, so they are also the outcome
# of every earlier attempt.
STORED_CODES = frozenset(
    {"precondition_failed", "type_mismatch", "context_required", "erased"}
)


class CurieError(Exception):
    """A failed request. `code` is one of the HTTP API's error codes."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"

    @property
    def may_have_applied(self) -> bool:
        """Whether a write may have taken effect despite this error."""
        return self.code in ("outcome_unknown", "internal")


def combine_with_unknown_attempt(error: CurieError) -> CurieError:
    """Returns the outcome of a write whose attempt before `error` may have applied."""
    if error.may_have_applied or error.code in STORED_CODES:
        return error
    return CurieError(
        "outcome_unknown", f"an earlier attempt may have applied; {error}"
    )
