package com.palomarseats.packlog;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class FeedOptionsTest {
  @Test
  void omitsTheDefaultStartThatTheSixthReleaseRefuses() {
    var options = new FeedOptions("first");
    assertEquals("/v1/changes?follow=true", options.formatPath("first"));
    assertEquals("/v1/changes?from=oldest&follow=true", options.formatPath("oldest"));
  }
}
