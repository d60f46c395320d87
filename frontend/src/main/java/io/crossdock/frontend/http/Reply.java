package io.crossdock.frontend.http;

import com.google.common.io.Resources;
import java.io.IOException;
import java.util.Map;
import tools.jackson.databind.json.JsonMapper;

/** An HTTP response. */
record Reply(int status, String contentType, byte[] body) {
  private static final JsonMapper JSON = new JsonMapper();

  static Reply ofJson(int status, Object value) {
    return new Reply(status, "application/json", JSON.writeValueAsBytes(value));
  }

  static Reply ofError(int status, String message) {
    return ofJson(status, Map.of("error", message));
  }

  static Reply ofResource(String fileName, String contentType) throws IOException {
    return new Reply(
        200,
        contentType + "; charset=utf-8",
        Resources.toByteArray(Resources.getResource("web/" + fileName)));
  }
}
