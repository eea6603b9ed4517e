import pytest

from curie import CurieError, Delete, Update


def test_job_is_listed_and_reverted(cases):
    with pytest.raises(CurieError, match="history_days"):
        cases.with_attribution(job="recode").update("a", Update(set={"age": 1}))
    cases.create(history_days=30)
    for key in "abc":
        cases.update(key, Update(set={"status": "open"}))
    job = cases.with_attribution(user="Zoë 100%", job="recode")
    job.get("a").update(Update(set={"status": "wrong"}))
    job.write_bulk(
        [
            ("b", Update(set={"status": "wrong"}, overwrite=True)),
            ("c", Delete(overwrite=True)),
        ]
    )
    cases.get("b").save_form({"status": "closed"})

    history = cases.read_history("a")
    assert history.is_complete
    assert [(entry.operation, entry.user, entry.job) for entry in history.entries] == [
        ("update", "Zoë 100%", "recode"),
        ("create", None, None),
    ]
    assert history.entries[0].changes == [
        {"field": "status", "before": "open", "after": "wrong"}
    ]
    assert len(cases.read_history("b", limit=2).entries) == 2

    assert len(cases.revert_job("recode", dry_run=True)) == 3
    assert cases.get("c") is None
    results = cases.revert_job("recode")
    assert {result.key: result.kept for result in results} == {
        "a": [],
        "b": ["status"],
        "c": [],
    }
    statuses = [record.fields["status"] for record in cases.get_many(list("abc"))]
    assert statuses == ["open", "closed", "open"]
