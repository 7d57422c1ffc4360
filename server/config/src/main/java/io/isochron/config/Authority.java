package io.isochron.config;

import io.isochron.core.error.SqlState;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** A cluster's own certificate authority. Its key stays in the operator's secrets. */
public record Authority(Secrets secrets) {
  private static final X500Name NAME = name("Isochron cluster authority");
  private static final Duration LIFETIME = Duration.ofDays(3650);

  /** Allows for machines whose clocks are behind. */
  private static final Duration BACKDATING = Duration.ofDays(30);

  private Path keyFile() {
    return secrets.folder().resolve("ca.key");
  }

  /** Makes the authority's key and certificate. */
  public void create() {
    try {
      KeyPair keys = newKeys();
      X509v3CertificateBuilder certificate =
          certificate(NAME, keys.getPublic())
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      write(keyFile(), new JcaPKCS8Generator(keys.getPrivate(), null));
      sign(certificate, keys.getPrivate(), secrets.authorityFile());
    } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
      throw TextFiles.failure("make a certificate authority in", secrets.folder(), e);
    }
  }

  public boolean hasKey() {
    return Files.exists(keyFile());
  }

  /** Refuses a key that others can read. It may be kept elsewhere until a certificate is due. */
  public void requirePrivateKey() {
    if (hasKey()) {
      Secrets.checkPrivate(keyFile());
    }
  }

  /** Gives a machine a new key, and a certificate for its host name or address. */
  public void issue(String host, Secrets machine) {
    requirePrivateKey();
    try (PEMParser pem = new PEMParser(new StringReader(TextFiles.read(keyFile())))) {
      if (!(pem.readObject() instanceof PrivateKeyInfo signer)) {
        throw SqlState.BAD_CONFIGURATION.error(keyFile() + " holds no private key");
      }
      KeyPair keys = newKeys();
      int kind = IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName;
      KeyPurposeId[] bothEnds = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
      X509v3CertificateBuilder certificate =
          certificate(name("Isochron machine"), keys.getPublic())
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(bothEnds))
              .addExtension(
                  Extension.subjectAlternativeName,
                  false,
                  new GeneralNames(new GeneralName(kind, host)));
      write(machine.keyFile(), new JcaPKCS8Generator(keys.getPrivate(), null));
      sign(certificate, new JcaPEMKeyConverter().getPrivateKey(signer), machine.certificateFile());
    } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
      throw TextFiles.failure("make a certificate in", machine.folder(), e);
    }
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static X500Name name(String commonName) {
    return new X500NameBuilder().addRDN(BCStyle.CN, commonName).build();
  }

  private static X509v3CertificateBuilder certificate(X500Name subject, PublicKey key) {
    Instant now = Instant.now();
    BigInteger serial = new BigInteger(127, new SecureRandom());
    return new JcaX509v3CertificateBuilder(
        NAME,
        serial,
        Date.from(now.minus(BACKDATING)),
        Date.from(now.plus(LIFETIME)),
        subject,
        key);
  }

  private static void sign(X509v3CertificateBuilder certificate, PrivateKey signer, Path file)
      throws IOException, OperatorCreationException {
    write(file, certificate.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signer)));
  }

  private static void write(Path file, Object content) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter pem = new JcaPEMWriter(text)) {
      pem.writeObject(content);
    }
    TextFiles.write(file, text.toString());
  }
}
