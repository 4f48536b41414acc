"""Checks docs/openapi.yaml against the server."""
import http.client
import json
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path
from typing import Any

import jsonschema  # type: ignore[import]
import yaml  # type: ignore[import]

SPECIFICATION = yaml.safe_load((Path(__file__).parents[2] / "docs/openapi.yaml").read_text())
SCHEMAS = SPECIFICATION["components"]["schemas"]
RESOLVER = jsonschema.RefResolver.from_schema(SPECIFICATION)
OPERATIONS = {f"{method.upper()} {path}": operation for path, item in SPECIFICATION["paths"].items()
              for method, operation in item.items() if method != "parameters"}
LEG = {"remote": "198.18.0.10:4000", "codec": "PCMU", "other_codecs": [{"name": "PCMA", "payload_type": 120}]}
CALL = {"legs": [LEG], "service": {"type": "echo"}}

# Operation, path parameter, query, body and expected status, in the order sent.
EXCHANGES: list[tuple[str, str, str, Any, int]] = [
    ("PUT /v1/calls/{id}", "a", "", CALL | {"request_order": 1}, 200),
    ("PUT /v1/calls/{id}", "a", "", CALL | {"cost": 2}, 409),
    ("PUT /v1/calls/{id}", "b", "", {}, 400),
    ("PUT /v1/calls/{id}", "b", "", "x" * 20000, 413),
    ("PUT /v1/calls/{id}", "b", "", CALL | {"cost": 1000000}, 503),
    ("PUT /v1/calls/{id}", "b", "", CALL | {"legs": [LEG | {"remote": "198.19.0.1:4000"}]}, 421),
    ("PATCH /v1/calls/{id}", "a", "", {"cost": 2}, 200),
    ("PATCH /v1/calls/{id}", "a", "", {"cost": 3}, 412),
    ("PUT /v1/calls/{id}", "bridge", "", {"service": {"type": "bridge", "record": True}, "legs": [
        LEG | {"remote": f"198.18.0.10:{port}"} for port in (5000, 6000)]}, 200),
    ("PATCH /v1/calls/{id}", "bridge", "", {"service": {"recording_paused": True}, "legs": [
        {"block_dtmf": True, "block_media": True, "playback": {"file": "a.wav"}, "digits": {"keys": "1"}}]}, 200),
    ("GET /v1/calls/{id}", "a", "", None, 200),
    ("GET /v1/calls/{id}", "b", "", None, 404),
    ("GET /v1/calls", "", "?limit=1&cursor=0", None, 200),
    ("DELETE /v1/calls/{id}", "a", "", None, 204),
    ("DELETE /v1/calls/{id}", "a", "", None, 404),
    ("PUT /v1/calls/{id}", "a", "", CALL, 410),
    ("GET /v1/records/{id}", "%3Ci%3Eended", "", None, 200),
    ("GET /v1/records/{id}", "b", "", None, 404),
    ("GET /v1/status", "", "", None, 200),
    ("GET /v1/engines", "", "", None, 200),
    ("POST /v1/engines/{name}/drain", "engine-0", "", None, 200),
    ("POST /v1/engines/{name}/drain", "unknown", "", None, 404),
    ("POST /v1/engines/{name}/resume", "engine-0", "", None, 200),
    ("POST /v1/switchover", "", "?to=relay-2", None, 200),
    ("POST /v1/recover", "", "", None, 409),
    ("GET /v1/groups", "", "?address=198.19.0.1", None, 200),
    ("POST /v1/groups/{group}/gone", "1", "", None, 404),
    ("POST /v1/groups/{group}/gone", "65536", "", None, 400),
    ("GET /v1/events", "", "", None, 200),
    ("GET /metrics", "", "", None, 200),
    ("GET /healthz", "", "", None, 200),
    ("GET /", "", "", None, 200),
    ("GET /status.js", "", "", None, 200),
]


def check_exchange(server: dict[str, Any], operation: str, parameter: str, query: str = "", body: Any = None,
                   token: str = "full-token") -> int:
    """Sends a request, checks the response against the specification, and returns its status."""
    method, path = operation.split()
    with closing(http.client.HTTPConnection(server["url"].removeprefix("http://"), timeout=30)) as connection:
        connection.request(method, path.format(id=parameter, name=parameter, group=parameter) + query,
                           None if body is None else json.dumps(body),
                           {"Authorization": f"Bearer {token}", "If-Match": '"1"'})
        response = connection.getresponse()
        expected = OPERATIONS[operation]["responses"][str(response.status)]
        if "$ref" in expected:
            expected = RESOLVER.resolve(expected["$ref"])[1]
        assert all(name in response.headers for name in expected.get("headers", {}))
        if "content" in expected:
            schema = expected["content"][response.headers.get_content_type()]["schema"]
            if response.headers.get_content_type() == "application/json":
                jsonschema.validate(json.load(response), schema, resolver=RESOLVER)
        return response.status


def generate_field_variants(schema_name: str) -> Iterator[dict[str, Any]]:
    """Yields single fields with values at and beyond the bounds that the schema states."""
    yield {"unknown": 1}
    for name, schema in SCHEMAS[schema_name]["properties"].items():
        values: list[Any] = [[[]]]
        if "enum" in schema and name != "type":
            values += [*schema["enum"], "unknown"]
        if "maximum" in schema:
            values += [schema["minimum"] - 1, schema["minimum"], schema["maximum"], schema["maximum"] + 1]
        if "maxLength" in schema:
            values += ["x" * schema["maxLength"], "x" * (schema["maxLength"] + 1)]
        if schema.get("type") == "boolean":
            values.append(True)
        yield from ({name: value} for value in values)


def test_specification_lists_the_operations_of_the_server(server: dict[str, Any]) -> None:
    assert set(server["operations"]) == set(OPERATIONS) == {exchange[0] for exchange in EXCHANGES}


def test_responses_match_specification(server: dict[str, Any]) -> None:
    for operation, parameter, query, body, expected_status in EXCHANGES:
        assert check_exchange(server, operation, parameter, query, body) == expected_status, operation


def test_authorization_matches_specification(server: dict[str, Any]) -> None:
    for name, operation in OPERATIONS.items():
        assert (check_exchange(server, name, "a", token="wrong") == 401) == (operation.get("security") != []), name
        assert (check_exchange(server, name, "a", token="read-only-token") == 403) != name.startswith("GET"), name


def test_server_accepts_the_calls_that_the_schema_accepts(server: dict[str, Any]) -> None:
    prompt = {"type": "prompt", "prompt": "menu.wav"}
    variants = [*generate_field_variants("CallFields"),
                *({"legs": [LEG | field]} for field in generate_field_variants("LegFields")),
                *({"service": prompt | field} for field in generate_field_variants("Service"))]
    validator = jsonschema.Draft202012Validator(SCHEMAS["NewCall"], resolver=RESOLVER)
    for index, variant in enumerate(variants):
        status = check_exchange(server, "PUT /v1/calls/{id}", str(index), body=CALL | variant)
        assert (status != 400) == validator.is_valid(CALL | variant), variant
