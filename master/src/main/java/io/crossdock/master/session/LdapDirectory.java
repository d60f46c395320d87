package io.crossdock.master.session;

import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.List;
import java.util.Properties;
import javax.naming.AuthenticationException;
import javax.naming.Context;
import javax.naming.NamingException;
import javax.naming.directory.InitialDirContext;
import javax.naming.ldap.Rdn;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies passwords with an LDAP simple bind.
 *
 * @param urls equivalent servers, which are tried in order
 * @param userDnTemplate a distinguished name in which {@link #USER_PLACEHOLDER} stands for the
 *     role's name
 */
public record LdapDirectory(List<String> urls, String userDnTemplate) {
  public static final String USER_PLACEHOLDER = "{user}";

  private static final Logger LOGGER = LoggerFactory.getLogger(LdapDirectory.class);
  private static final String TIMEOUT_MILLIS = "5000";

  /** Blocks. Throws 57P03 if no server answers. */
  public boolean acceptsPassword(String userName, String password) {
    // A bind without a password is anonymous, and can succeed.
    if (password.isEmpty()) {
      return false;
    }
    Properties environment = new Properties();
    environment.setProperty(Context.INITIAL_CONTEXT_FACTORY, "com.sun.jndi.ldap.LdapCtxFactory");
    environment.setProperty(Context.PROVIDER_URL, String.join(" ", urls));
    environment.setProperty(Context.SECURITY_AUTHENTICATION, "simple");
    environment.setProperty(
        Context.SECURITY_PRINCIPAL,
        userDnTemplate.replace(USER_PLACEHOLDER, Rdn.escapeValue(userName)));
    environment.setProperty(Context.SECURITY_CREDENTIALS, password);
    environment.setProperty("com.sun.jndi.ldap.connect.timeout", TIMEOUT_MILLIS);
    environment.setProperty("com.sun.jndi.ldap.read.timeout", TIMEOUT_MILLIS);
    try {
      new InitialDirContext(environment).close();
      return true;
    } catch (AuthenticationException _) {
      return false;
    } catch (NamingException e) {
      LOGGER.warn("A bind to the LDAP servers {} failed: {}", urls, e.toString());
      throw new QueryException(
          SqlState.CANNOT_CONNECT_NOW,
          "the LDAP server is unavailable; the master's log has the cause",
          e);
    }
  }
}
