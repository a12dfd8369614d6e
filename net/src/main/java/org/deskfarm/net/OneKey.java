package org.deskfarm.net;

import java.net.Socket;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;

/**
 * Offers a process's one key in every handshake. The JDK's key managers want a key store, whose
 * password hashing would delay every command's start.
 */
final class OneKey extends X509ExtendedKeyManager {
  private static final String ALIAS = "own";

  private volatile Credentials credentials;

  OneKey(Credentials credentials) {
    this.credentials = credentials;
  }

  /** Later handshakes show this certificate, which must be for the same key. */
  void renew(Credentials renewed) {
    credentials = renewed;
  }

  @Override
  public X509Certificate[] getCertificateChain(String alias) {
    return credentials.chain();
  }

  @Override
  public PrivateKey getPrivateKey(String alias) {
    return credentials.key;
  }

  @Override
  public String[] getClientAliases(String keyType, Principal[] issuers) {
    return new String[] {ALIAS};
  }

  @Override
  public String[] getServerAliases(String keyType, Principal[] issuers) {
    return new String[] {ALIAS};
  }

  @Override
  public String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
    return ALIAS;
  }

  @Override
  public String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
    return ALIAS;
  }

  @Override
  public String chooseEngineClientAlias(String[] keyTypes, Principal[] issuers, SSLEngine engine) {
    return ALIAS;
  }

  @Override
  public String chooseEngineServerAlias(String keyType, Principal[] issuers, SSLEngine engine) {
    return ALIAS;
  }
}
