"""Traffic for lockersd: XML, with a UUID from a login on an earlier connection."""

import base64
from random import Random

from toys.services.overflow import OverflowToy, list_builds
from toys.traffic import Exchange, Variable, Variation, choose_skewed_key, compute_checksum

SESSION_ID = Variable(b"{{uuid}}", b'"')


def build_operation(
    generator: Random, variation: Variation, name: bytes, attribute: bytes, value: bytes
) -> list[Exchange]:
    door = b'door="%d"' % generator.randint(1, 240)
    attributes = [b'session="%b"' % SESSION_ID.placeholder, door, attribute]
    if Variation.FIELD_ORDER in variation:
        generator.shuffle(attributes)
    reply = b'<receipt number="%d"/>\0' % compute_checksum(value)
    return [Exchange(b"<%b %b/>\0" % (name, b" ".join(attributes)), reply, connection_index=1)]


class LockersToy(OverflowToy):
    def build_login(self, generator: Random) -> list[Exchange]:
        request = b'<login courier="%b" pin="2468"/>\0' % choose_skewed_key(generator, 12)
        return [Exchange(request, b'<session id="%b"/>\0' % SESSION_ID.placeholder)]

    def build_vulnerable_operation(
        self, generator: Random, variation: Variation, value: bytes
    ) -> list[Exchange]:
        text = base64.b64encode(value)
        if Variation.ENCODING in variation:
            text = base64.encodebytes(value).strip().replace(b"+", b"&#43;")
        return build_operation(generator, variation, b"collect", b'signature="%b"' % text, value)

    def build_safe_operation(self, generator: Random, value: bytes) -> list[Exchange]:
        text = value if value.isalnum() else base64.b64encode(value)
        return build_operation(generator, Variation.NONE, b"feedback", b'text="%b"' % text, text)


TOY = LockersToy(
    name="lockers",
    framing="stream",
    status_request=b"<status/>\0",
    variables=(SESSION_ID,),
    login_refusal=b"<denied/>",
    accepts_large_values=True,
    max_legal_bytes=256,
    control_offset=264,
)
TOYS = list_builds(TOY, "lockersd")
