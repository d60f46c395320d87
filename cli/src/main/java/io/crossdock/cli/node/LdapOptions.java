package io.crossdock.cli.node;

import io.crossdock.cli.command.CommandException;
import io.crossdock.master.session.LdapDirectory;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The LDAP options of a master. */
final class LdapOptions {
  @Option(
      names = "--ldap-urls",
      split = ",",
      paramLabel = "URL",
      description =
          "The ldaps:// or ldap:// servers that verify the members of the role ldap_users.")
  private List<URI> urls = new ArrayList<>();

  @Option(
      names = "--ldap-user-dn",
      paramLabel = "DN",
      description = "A user's distinguished name, such as uid={user},ou=people,dc=example,dc=com.")
  private String userDnTemplate = "";

  @Nullable LdapDirectory createDirectory(NodeOptions node) throws IOException {
    if (urls.isEmpty() && userDnTemplate.isEmpty()) {
      return null;
    } else if (urls.isEmpty() || !userDnTemplate.contains(LdapDirectory.USER_PLACEHOLDER)) {
      throw new CommandException(
          "LDAP needs --ldap-urls, and an --ldap-user-dn that contains "
              + LdapDirectory.USER_PLACEHOLDER);
    }
    for (URI url : urls) {
      if (url.getHost() == null || !url.toString().matches("ldaps?://.*")) {
        throw new CommandException(
            "--ldap-urls has %s, which is not ldaps://HOST or ldap://HOST".formatted(url));
      }
      if (url.getScheme().equals("ldap") && !node.allowsPlaintextTo(url.getHost())) {
        throw new CommandException(
            url
                + " would receive passwords without encryption; use ldaps:// or, on a trusted network, --allow-plaintext");
      }
    }
    return new LdapDirectory(urls.stream().map(URI::toString).toList(), userDnTemplate);
  }
}
