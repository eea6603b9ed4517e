"""The JSON form of Python values, and values that are read and saved again."""

import copy
import datetime
import decimal
import json
import pickle
import random
import statistics

import numpy
import pytest

from curie import Update, to_data_frame
from curie.encoding import encode_json, parse_fraction

NUMBERS = (
    "0 -0.0 38.50 1e3 1E-400 1e400 0.1 0.10000000000000001 9007199254740993 "
    "9007199254740993.0 3.333333333333333333333333333 123456789012345678901234567890"
).split()
NAMES = ["a", "b", "a.b", "c\\", "ü"]


def generate_value(generator, depth=0):
    kind = generator.randrange(6 if depth < 3 else 4)
    if kind < 2:
        return decimal.Decimal(generator.choice(NUMBERS))
    if kind < 4:
        return generator.choice([None, True, False, "", "text", "1.0", [], {}])
    children = [generate_value(generator, depth + 1) for _ in range(3)]
    return children if kind == 4 else dict(zip(generator.sample(NAMES, 3), children))


def escape_names(fields):
    return {
        name.replace("\\", "\\\\").replace(".", "\\."): value
        for name, value in fields.items()
    }


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("mode", ["record", "rounded", "context"])
def test_unchanged_form_writes_nothing(cases, seed, mode):
    generator = random.Random(seed)
    for key in map(str, range(10)):
        fields = escape_names({name: generate_value(generator) for name in NAMES})
        tags = [decimal.Decimal(text) for text in NUMBERS[6:8]]
        cases.update(key, Update(set=fields, add={"tags": tags}, increment={"n": 2}))
        record = cases.get(key)
        corrections = dict.fromkeys([*fields, "tags", "n"], "corrected")
        cases.update(key, Update(unset=list(corrections), overwrite=True))
        cases.update(key, Update(set=corrections))
        expected = cases.get(key).fields

        if mode == "record":
            record.save_form({**record.fields, "tags": set(record.fields["tags"])})
        elif mode == "rounded":
            record.save_form(json.loads(json.dumps(record.fields)))
        else:
            form = pickle.loads(pickle.dumps(copy.deepcopy(record.fields)))
            cases.update(key, Update(form=escape_names(form), context=record.context))

        saved = cases.get(key)
        assert (saved.fields, saved.conflicts) == (expected, {})


def test_edited_list_keeps_its_other_numbers(cluster, cases):
    third = decimal.Decimal(10) / 3
    cases.update("k", Update(set={"doses": [third], "dose": third}))
    record = cases.get("k")
    record.save_form({"doses": [1.5, float(third)], "dose": 2.5})
    assert to_data_frame([record])["dose"].dtype == "Float64"
    with cluster.connect(0, parse_float=decimal.Decimal) as client:
        fields = client.get_table(cases.name).get("k").fields
    assert fields == {"doses": [1.5, third], "dose": 2.5}


def test_edited_array_of_objects_keeps_its_other_numbers(cluster, cases):
    third = decimal.Decimal(10) / 3
    cases.update("k", Update(set={"labs": [{"value": third}, {"value": 1}]}))
    record = cases.get("k")
    record.save_form({"labs": [{"value": 2}, {"value": float(third), "unit": "g"}]})
    with cluster.connect(0, parse_float=decimal.Decimal) as client:
        labs = client.get_table(cases.name).get("k").fields["labs"]
    assert labs == [{"value": 2}, {"value": third, "unit": "g"}]


@pytest.mark.parametrize("parse_input", [decimal.Decimal, float])
def test_web_form_keeps_an_unedited_number(cases, parse_input):
    cases.update("k", Update(set={"dose": decimal.Decimal(1) / 3}))
    record = cases.get("k")
    form = {"dose": parse_input(f"{record.fields['dose']}")}
    cases.get("k").save_form({"dose": 5})
    cases.update("k", Update(form=form, context=record.context))
    assert cases.get("k").fields == {"dose": 5}


def test_mean_of_rounded_numbers_can_be_written():
    mean = statistics.mean([parse_fraction("0.10000000000000001")])
    assert (repr(mean), encode_json({"a": mean})) == ("0.1", b'{"a":0.1}')


def test_set_in_the_form_of_an_update_creates_a_set(cases):
    cases.update("k", Update(set={"status": "open"}))
    context = cases.get("k").context
    cases.update("k", Update(form={"symptoms": {"fever"}}, context=context))
    cases.write_bulk([("k", Update(form={"symptoms": {"rash"}}, context=context))])
    assert cases.get("k").fields["symptoms"] == ["fever", "rash"]


def test_encoding_of_a_set_does_not_depend_on_its_iteration_order():
    elements = [8, 16, "fever", decimal.Decimal("1.5"), "cough"]
    for create_set in (set, frozenset):
        for each in (elements, elements[::-1]):
            encoded = encode_json({"a": create_set(each)})
            assert encoded == b'{"a":["cough","fever",1.5,16,8]}'


def test_keys_of_a_dict_keep_their_order(cases):
    visits = {"triage": 1, "admission": 2}.keys()
    cases.update("k", Update(set={"a": visits}))
    cases.update("k", Update(form={"b": visits}, context=cases.get("k").context))
    assert cases.get("k").fields == dict.fromkeys("ab", ["triage", "admission"])


def test_nested_set_in_a_form_edits_the_stored_set(cases):
    cases.update("k", Update(add={"lab.tags": ["x"]}))
    record = cases.get("k")
    cases.update("k", Update(add={"lab.tags": ["z"]}))
    record.update(Update(form={"lab": {"tags": {"x", "y"}}}))
    assert cases.get("k").fields == {"lab": {"tags": ["x", "y", "z"]}}


@pytest.mark.parametrize(
    "value, expected",
    [
        (datetime.time(9, 30), '"09:30:00"'),
        (numpy.bool_(True), "true"),
        (numpy.int32(3), "3"),
        (numpy.float32(0.1), "0.1"),
        (numpy.datetime64("2027-01-07"), '"2027-01-07"'),
    ],
)
def test_times_and_numpy_scalars_are_encoded(value, expected):
    assert encode_json({"a": value}).decode() == f'{{"a":{expected}}}'


@pytest.mark.parametrize(
    "value",
    [
        numpy.timedelta64(3, "ns"),
        numpy.datetime64("NaT"),
        numpy.float32("nan"),
        numpy.float32("inf"),
    ],
)
def test_numpy_scalars_without_a_json_form_are_refused(value):
    with pytest.raises((TypeError, ValueError)):
        encode_json({"a": value})


def test_empty_data_frames_have_their_fixed_columns(cases):
    index = cases.create_index("by_area", ["postcode", "status", "age"])
    index.wait_until_ready()
    options = [
        {"group_by": "status"},
        {"group_by": ["status", "age"]},
        {"group_by": "status", "aggregate": "age"},
    ]
    cases.update("k", Update(set={"postcode": "1", "status": "open", "age": 4}))
    for each in options:
        full, empty = (
            index.count({"postcode": postcode}, **each).to_data_frame()
            for postcode in ("1", "2")
        )
        assert (list(empty), len(empty)) == (list(full), 0)
    assert list(to_data_frame([])) == [".has_conflict"]
