package com.palomarseats.packlog;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.deser.std.FromStringDeserializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.IOException;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;

final class Json {
  /** Ignores the fields and values that only a newer server defines. */
  static final ObjectMapper MAPPER = new ObjectMapper()
      .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
      .enable(DeserializationFeature.READ_UNKNOWN_ENUM_VALUES_USING_DEFAULT_VALUE)
      .registerModule(new SimpleModule()
          .addDeserializer(UUID.class, createDeserializer(UUID.class, Ids::parseId))
          .addDeserializer(Instant.class, createDeserializer(Instant.class, Instant::parse)));

  static {
    MAPPER.configOverride(List.class).setSetterInfo(JsonSetter.Value.forValueNulls(Nulls.AS_EMPTY));
    // These build the deserializer and the serializer that the first concurrent calls would each wait for.
    MAPPER.readerFor(Models.Results.class);
    MAPPER.writerFor(LinkedHashMap.class);
  }

  private Json() {}

  private static <T> FromStringDeserializer<T> createDeserializer(Class<T> type, Function<String, T> parseText) {
    return new FromStringDeserializer<>(type) {
      private static final long serialVersionUID = 1;

      @Override
      protected T _deserialize(String text, DeserializationContext context) {
        return parseText.apply(text);
      }
    };
  }

  static <T> T decodeValue(byte[] body, Class<T> type) throws IOException {
    T value = MAPPER.readValue(body, type);
    if (value == null) {
      throw new IOException("the JSON value is null, expected an object");
    }
    return value;
  }

  static byte[] encodeValue(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (JsonProcessingException error) {
      throw new IllegalArgumentException(error);
    }
  }
}
