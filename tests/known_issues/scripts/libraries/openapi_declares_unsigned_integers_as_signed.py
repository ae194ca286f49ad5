"""/v1/status has integers outside the formats that /v1/openapi.json declares for them.

OpenAPI defines `int32` and `int64` as signed. The genesis has an asset with id 2^31 and a supply of 10^19,
which is ten units with 18 decimals. With --control, it has id 7 and a supply of 10^18.
"""

import json

from local_cluster import (
    BASE_PORT,
    GATEWAY_PORT,
    GATEWAY_URL,
    IS_CONTROL,
    KIROA,
    SetupError,
    fetch_text,
    run_kiroa,
    run_script,
    wait_until,
)

ASSET_ID, SUPPLY = (7, 10**18) if IS_CONTROL else (2**31, 10**19)
FORMAT_LIMITS = {"int32": 2**31, "int64": 2**63}


def run_case(fixture):
    run_kiroa("generate", "--genesis", fixture.genesis, "--accounts", 10)
    issuer = json.loads(fixture.genesis.read_text())["assets"][0]["issuer"]
    genesis = {
        "chain_id": 1,
        "min_fee": 1,
        "assets": [{"id": 0, "issuer": issuer}, {"id": ASSET_ID, "issuer": issuer}],
        "balances": [{"address": issuer, "asset": asset, "amount": SUPPLY} for asset in (0, ASSET_ID)],
    }
    fixture.genesis.write_text(json.dumps(genesis))
    command = [
        KIROA,
        "devnet",
        "--dir",
        fixture.cluster,
        "--genesis",
        fixture.genesis,
        "--base-port",
        BASE_PORT,
        "--listen",
        f"127.0.0.1:{GATEWAY_PORT}",
    ]
    fixture.start_process("devnet", command)
    if not (status := wait_until(lambda: fetch_text(f"{GATEWAY_URL}/v1/status"), 30)):
        raise SetupError("the gateway does not answer: " + fixture.read_log("devnet")[-300:])
    properties = json.loads(fetch_text(f"{GATEWAY_URL}/v1/openapi.json"))["components"]["schemas"]["Asset"]["properties"]
    violations = [
        f"{name} is {value}, declared as {properties[name]['format']}"
        for asset in json.loads(status)["assets"]
        for name, value in asset.items()
        if properties[name].get("format") in FORMAT_LIMITS and value >= FORMAT_LIMITS[properties[name]["format"]]
    ]
    return bool(violations), "; ".join(violations) or "every integer fits its declared format"


run_script(run_case)
