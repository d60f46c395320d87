package io.crossdock.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.stream.KafkaSettings;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.config.types.Password;
import org.apache.kafka.common.security.JaasContext;
import org.junit.jupiter.api.Test;

class KafkaSettingsTest {
  @Test
  void keepsSaslCredentialsAsText() {
    String password = "a\" b=\"c\\\n;";
    Map<String, Object> properties =
        createProperties("sasl_username", "etl", "sasl_password", password);
    JaasContext context =
        JaasContext.loadClientContext(
            Map.of("sasl.jaas.config", new Password((String) properties.get("sasl.jaas.config"))));
    assertThat(context.configurationEntries().getFirst().getOptions())
        .isEqualTo(Map.of("username", "etl", "password", password));
    assertThat(properties).containsEntry("security.protocol", "SASL_SSL");
  }

  @Test
  void refusesPropertiesThatChangeTheReadGuarantees() {
    assertThatThrownBy(() ->
            createProperties(
                "properties.client.rack", "a", "properties.auto.offset.reset", "latest"))
        .hasMessageContaining("auto.offset.reset");
  }

  private static Map<String, Object> createProperties(
      String firstName, String firstValue, String secondName, String secondValue) {
    Map<String, String> options =
        Map.of("bootstrap_servers", "127.0.0.1:1", firstName, firstValue, secondName, secondValue);
    return KafkaSettings.createClientProperties(
        new SourceDefinition("events", List.of(), null, 0, options));
  }
}
