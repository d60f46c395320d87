package io.crossdock.frontend.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import java.net.URI;
import java.net.URLDecoder;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads the query string of a request. */
final class QueryParameters {
  private QueryParameters() {}

  /** Returns the first value of the parameter {@code name}, decoded. */
  static Optional<String> findValue(URI uri, String name) {
    return findFormValue(uri.getRawQuery(), name);
  }

  /** Like {@link #findValue}, for the body of a form. */
  static Optional<String> findFormValue(@Nullable String form, String name) {
    return Optional.ofNullable(form).stream()
        .flatMap(Splitter.on('&')::splitToStream)
        .filter(parameter -> parameter.startsWith(name + "="))
        .map(parameter -> URLDecoder.decode(parameter.substring(name.length() + 1), UTF_8))
        .findFirst();
  }
}
