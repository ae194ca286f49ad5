"""A submission is posted from a JSON file that an editor saved with a UTF-8 byte order mark.

It must be accepted, or its error must name the mark. With --control, the body has no such mark.
"""

import codecs

from local_devnet import *


def run_case(fixture):
    payer, issuer = map(derive_key, ["payer", "issuer"])
    fixture.write_genesis(build_genesis([(payer, 0, 1000)], {0: issuer}))
    fixture.start_devnet()
    prefix = b"" if IS_CONTROL else codecs.BOM_UTF8
    status, body = send_request("/v1/transactions", prefix + encode_submission([sign_transfer(payer, issuer, 1, 0)]))
    require(status in (200, 400), f"status {status}: {body}")
    return status != 200 and "byte order mark" not in str(body), f"status {status}: {body}"


run_script(run_case)
