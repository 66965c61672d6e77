package dev.rangefence.net.internal;

import dev.rangefence.core.link.Role;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.security.cert.X509Certificate;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.SSLPeerUnverifiedException;

/** Reads what a certificate says of its holder. */
public final class Certified {
  private Certified() {}

  /** Whether the peer showed a certificate for {@code role}. */
  static boolean as(Role role, Channel channel) {
    try {
      X509Certificate certificate =
          (X509Certificate)
              channel
                  .pipeline()
                  .get(SslHandler.class)
                  .engine()
                  .getSession()
                  .getPeerCertificates()[0];
      return as(role, certificate);
    } catch (SSLPeerUnverifiedException noCertificate) {
      return false;
    }
  }

  /** Whether {@code certificate} is for {@code role}. It does not check who signed it. */
  public static boolean as(Role role, X509Certificate certificate) {
    try {
      return new LdapName(certificate.getSubjectX500Principal().getName())
          .getRdns()
          .contains(new Rdn("OU", role.label()));
    } catch (InvalidNameException e) {
      return false;
    }
  }
}
