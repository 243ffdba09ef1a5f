version: "2"

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - intrange
    - lll
    - misspell
    - nolintlint
    - revive
    - unconvert
    - usestdlibvars
  settings:
    lll:
      line-length: 120
      tab-width: 4
    nolintlint:
      require-explanation: true
      require-specific: true
    revive:
      rules:
        - name: context-as-argument
        - name: error-naming
        - name: error-return
        - name: error-strings
        - name: exported
          arguments: [disable-stuttering-check]
        - name: indent-error-flow
        - name: package-comments
        - name: receiver-naming
        - name: var-naming
    depguard:
      rules:
        # A new package belongs to the log unless it is excluded here.
        the-log-imports-no-application:
          list-mode: lax
          files:
            - "$all"
            - "!$test"
            - "!${config-path}/{client,reservation,ticketing,eventlog,internal/ticketing,internal/eventlog}/**"
            - "!${config-path}/{cmd,examples/checkout,test,tools/bench,tools/checker,tools/clientgen,tools/peers,tools/replaybench,tools/seatmaps}/**"
            - "!${config-path}/internal/{testsupport,execution/replay/replaytest}/**"
          deny:
            - pkg: github.com/palomar-seats/packlog/client
            - pkg: github.com/palomar-seats/packlog/reservation
            - pkg: github.com/palomar-seats/packlog/ticketing
            - pkg: github.com/palomar-seats/packlog/eventlog
            - pkg: github.com/palomar-seats/packlog/internal/ticketing
        the-product-imports-no-tool:
          list-mode: lax
          files:
            - "$all"
            - "!${config-path}/{cmd,test,tools}/**"
            - "!$test"
          allow:
            - github.com/palomar-seats/packlog/tools/localcluster # The dev command runs it.
          deny:
            - pkg: github.com/palomar-seats/packlog/tools
        test-support-stays-out-of-the-binary:
          list-mode: lax
          files:
            - "!$test"
            - "!${config-path}/test/**"
            - "!${config-path}/internal/simulator/**"
            - "!${config-path}/internal/testsupport/seccomptest/**"
            - "!${config-path}/internal/testsupport/s3test/**"
            - "!${config-path}/internal/testsupport/feedtest/**"
            - "!${config-path}/internal/testsupport/pgtest/**"
            - "!${config-path}/packlogtest/**"
            - "!${config-path}/internal/execution/replay/replaytest/**"
          deny:
            - pkg: github.com/palomar-seats/packlog/internal/testsupport/fakecluster
            - pkg: github.com/palomar-seats/packlog/internal/ticketing/referencemodel
            - pkg: github.com/palomar-seats/packlog/internal/execution/replay/replaytest
            - pkg: github.com/palomar-seats/packlog/internal/testsupport/require
            - pkg: github.com/palomar-seats/packlog/internal/testsupport/s3test
            - pkg: github.com/palomar-seats/packlog/internal/testsupport/feedtest
            - pkg: github.com/palomar-seats/packlog/internal/testsupport/pgtest
            - pkg: github.com/palomar-seats/packlog/internal/testsupport/seccomptest
            - pkg: github.com/palomar-seats/packlog/internal/simulator
        storage-imports-nothing-above-it:
          list-mode: lax
          files:
            - "${config-path}/internal/storage/**"
            - "!$test"
          allow:
            - github.com/palomar-seats/packlog/internal/platform
            - github.com/palomar-seats/packlog/internal/protocol/wire
            - github.com/palomar-seats/packlog/internal/storage
          deny:
            - pkg: github.com/palomar-seats/packlog
        cores-do-no-io:
          list-mode: lax
          files:
            - "${config-path}/internal/consensus/**"
            - "${config-path}/internal/gateway/**"
            - "${config-path}/internal/protocol/clientcore/**"
            - "!$test"
          deny:
            - pkg: net$
            - pkg: os$
            - pkg: crypto/rand
            - pkg: github.com/palomar-seats/packlog/internal/network/eventloop
  exclusions:
    presets:
      - std-error-handling
    rules:
      # A struct tag cannot span lines.
      - linters: [lll]
        source: '`toml:".*"`$'
      # Events without an operation ID get the same answer from the deprecated methods.
      - linters: [staticcheck]
        text: 'SA1019: .*\.Apply(All)? is deprecated'

formatters:
  enable:
    - gofmt

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

run:
  allow-parallel-runners: true
