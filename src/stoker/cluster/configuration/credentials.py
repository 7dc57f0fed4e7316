"""Makes certificates for mutual TLS, and bearer tokens."""

import os
from collections.abc import Iterable
from datetime import UTC, datetime, timedelta
from ipaddress import ip_address
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from stoker.client.operations import new_token
from stoker.cluster.configuration.validation import listeners
from stoker.config import ClusterConfig, TenantConfig, TlsConfig
from stoker.errors import ConfigError

_AUTHORITY_DAYS = 3650
CERTIFICATE_DAYS = 825
_PEM = serialization.Encoding.PEM


def secure(config: ClusterConfig) -> str:
    """Give a configuration certificates in its data folder, and return an operator's token."""
    config.tls = tls_files(Path(config.data).resolve() / "tls")
    issue_certificates(config.tls, (each.host for each in listeners(config)))
    token, digest = new_token()
    config.tenants["operator"] = TenantConfig(token_sha256=digest, operator=True)
    return token


def tls_files(folder: Path) -> TlsConfig:
    ca, cert, key = (str(folder / name) for name in ("ca.crt", "node.crt", "node.key"))
    return TlsConfig(ca=ca, cert=cert, key=key)


def authority_key_path(tls: TlsConfig) -> Path:
    return Path(tls.ca).with_suffix(".key")


def require_unused(tls: TlsConfig) -> None:
    """A cluster's first certificate must not take the place of another cluster's."""
    for path in filter(os.path.lexists, (tls.cert, tls.key)):
        raise ConfigError(
            f"{path} exists already, and may be another cluster's. Give each cluster's file a "
            f"folder of its own, or move {Path(path).parent} away"
        )


def issue_certificates(tls: TlsConfig, hosts: Iterable[str]) -> None:
    """Write one certificate that is good on all these hosts, as a server and as a client.

    An authority that is already there is kept, so old and new certificates trust each other.
    """
    authority, authority_key = _authority(tls)
    key = ec.generate_private_key(ec.SECP256R1())
    names = dict.fromkeys([*hosts, *tls.names, "localhost", "127.0.0.1", "::1"])
    uses = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    signer = x509.AuthorityKeyIdentifier.from_issuer_public_key(authority_key.public_key())
    certificate = (
        _draft("Stoker node", key, CERTIFICATE_DAYS, is_authority=False)
        .issuer_name(authority.subject)
        .add_extension(x509.SubjectAlternativeName(map(_alternative_name, names)), critical=False)
        .add_extension(x509.ExtendedKeyUsage(uses), critical=False)
        .add_extension(signer, critical=False)
        .sign(authority_key, hashes.SHA256())
    )
    _save(certificate, Path(tls.cert), key, Path(tls.key))


def _authority(tls: TlsConfig) -> tuple[x509.Certificate, ec.EllipticCurvePrivateKey]:
    path, key_path = Path(tls.ca), authority_key_path(tls)
    if not (os.path.lexists(path) or os.path.lexists(key_path)):
        fresh = ec.generate_private_key(ec.SECP256R1())
        draft = _draft("Stoker authority", fresh, _AUTHORITY_DAYS, is_authority=True)
        signed = draft.issuer_name(_name("Stoker authority")).sign(fresh, hashes.SHA256())
        _save(signed, path, fresh, key_path)
    try:
        key = serialization.load_pem_private_key(key_path.read_bytes(), None)
        if not isinstance(key, ec.EllipticCurvePrivateKey):
            raise TypeError("it was not made by `stoker certs`")
        authority = x509.load_pem_x509_certificate(path.read_bytes())
        if authority.public_key() != key.public_key():
            raise ValueError("the key is another authority's")
        return authority, key
    except (OSError, TypeError, ValueError) as error:
        raise ConfigError(f"cannot sign with {path} and its key {key_path}: {error}") from None


def _name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


def _alternative_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ip_address(host))
    except ValueError:
        if not host.isascii():
            raise ConfigError(f"write the name {host} in its ASCII form, with xn--") from None
        return x509.DNSName(host)


def _draft(
    common_name: str, key: ec.EllipticCurvePrivateKey, days: int, is_authority: bool
) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    usage = x509.KeyUsage(
        digital_signature=True,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .subject_name(_name(common_name))
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - timedelta(days=1))
        .not_valid_after(now + timedelta(days=days))
        .add_extension(x509.BasicConstraints(is_authority, None), critical=True)
        .add_extension(usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
    )


def _save(
    certificate: x509.Certificate, path: Path, key: ec.EllipticCurvePrivateKey, key_path: Path
) -> None:
    for folder in (path.parent, key_path.parent):
        folder.mkdir(parents=True, exist_ok=True)
    secret = key.private_bytes(
        _PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    key_path.touch(0o600)
    key_path.chmod(0o600)
    path.write_bytes(certificate.public_bytes(_PEM))  # If it is refused, the old key is intact.
    key_path.write_bytes(secret)
