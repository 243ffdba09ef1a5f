version: "2"

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - intrange
    - misspell
    - nolintlint
    - revive
    - unconvert
    - usestdlibvars
  settings:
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
      # The import order, from the bottom layer up: no layer imports a later one.
      # Tests are exempt, so that any package can test against a real cluster.
      rules:
        layer-1-leaves:
          list-mode: lax
          files:
            - "${config-path}/reservation/**"
            - "${config-path}/internal/metrics/**"
            - "${config-path}/internal/prefetch/**"
            - "${config-path}/internal/affinity/**"
            - "${config-path}/internal/heap/**"
            - "${config-path}/internal/eventview/**"
            - "${config-path}/internal/fifo/**"
            - "${config-path}/internal/logging/**"
            - "${config-path}/internal/resolver/**"
            - "${config-path}/internal/socketowner/**"
            - "${config-path}/internal/require/**"
            - "!$test"
          deny:
            - pkg: github.com/palomar-seats/packlog/internal
            - pkg: github.com/palomar-seats/packlog/client
        layer-2-formats:
          list-mode: lax
          files:
            - "${config-path}/internal/multibatch/**"
            - "${config-path}/internal/wire/**"
            - "${config-path}/internal/changestream/**"
            - "${config-path}/internal/config/**"
            - "${config-path}/internal/credentials/**"
            - "!$test"
          deny:
            - pkg: github.com/palomar-seats/packlog/internal
            - pkg: github.com/palomar-seats/packlog/client
          allow:
            - github.com/palomar-seats/packlog/internal/metrics
            - github.com/palomar-seats/packlog/internal/prefetch
            - github.com/palomar-seats/packlog/internal/affinity
            - github.com/palomar-seats/packlog/internal/heap
            - github.com/palomar-seats/packlog/internal/eventview
            - github.com/palomar-seats/packlog/internal/fifo
            - github.com/palomar-seats/packlog/internal/multibatch
            - github.com/palomar-seats/packlog/internal/wire
            - github.com/palomar-seats/packlog/internal/changestream
            - github.com/palomar-seats/packlog/internal/config
            - github.com/palomar-seats/packlog/internal/credentials
        layer-3-resources:
          list-mode: lax
          files:
            - "${config-path}/internal/statestore/**"
            - "${config-path}/internal/datagram/**"
            - "${config-path}/internal/transport/**"
            - "${config-path}/internal/storage/**"
            - "!$test"
          deny:
            - pkg: github.com/palomar-seats/packlog/internal
            - pkg: github.com/palomar-seats/packlog/client
          allow:
            - github.com/palomar-seats/packlog/internal/metrics
            - github.com/palomar-seats/packlog/internal/prefetch
            - github.com/palomar-seats/packlog/internal/affinity
            - github.com/palomar-seats/packlog/internal/heap
            - github.com/palomar-seats/packlog/internal/eventview
            - github.com/palomar-seats/packlog/internal/fifo
            - github.com/palomar-seats/packlog/internal/resolver
            - github.com/palomar-seats/packlog/internal/multibatch
            - github.com/palomar-seats/packlog/internal/wire
            - github.com/palomar-seats/packlog/internal/changestream
            - github.com/palomar-seats/packlog/internal/config
            - github.com/palomar-seats/packlog/internal/credentials
            - github.com/palomar-seats/packlog/internal/statestore
            - github.com/palomar-seats/packlog/internal/datagram
            - github.com/palomar-seats/packlog/internal/transport
            - github.com/palomar-seats/packlog/internal/storage
        layer-4-protocol:
          list-mode: lax
          files:
            - "${config-path}/internal/vsr/**"
            - "!$test"
          deny:
            - pkg: github.com/palomar-seats/packlog/internal
            - pkg: github.com/palomar-seats/packlog/client
          allow:
            - github.com/palomar-seats/packlog/internal/metrics
            - github.com/palomar-seats/packlog/internal/prefetch
            - github.com/palomar-seats/packlog/internal/affinity
            - github.com/palomar-seats/packlog/internal/heap
            - github.com/palomar-seats/packlog/internal/eventview
            - github.com/palomar-seats/packlog/internal/fifo
            - github.com/palomar-seats/packlog/internal/multibatch
            - github.com/palomar-seats/packlog/internal/wire
            - github.com/palomar-seats/packlog/internal/changestream
            - github.com/palomar-seats/packlog/internal/config
            - github.com/palomar-seats/packlog/internal/credentials
            - github.com/palomar-seats/packlog/internal/statestore
            - github.com/palomar-seats/packlog/internal/datagram
            - github.com/palomar-seats/packlog/internal/transport
            - github.com/palomar-seats/packlog/internal/storage
            - github.com/palomar-seats/packlog/internal/vsr
        layer-5-execution:
          list-mode: lax
          files:
            - "${config-path}/internal/inventory/**"
            - "${config-path}/internal/model/**"
            - "${config-path}/internal/session/**"
            - "${config-path}/internal/executor/**"
            - "!$test"
          deny:
            - pkg: github.com/palomar-seats/packlog/internal/clientcore
            - pkg: github.com/palomar-seats/packlog/internal/gateway
            - pkg: github.com/palomar-seats/packlog/internal/replica
            - pkg: github.com/palomar-seats/packlog/internal/replay
            - pkg: github.com/palomar-seats/packlog/internal/feed
            - pkg: github.com/palomar-seats/packlog/internal/fakecluster
            - pkg: github.com/palomar-seats/packlog/client
            - pkg: github.com/palomar-seats/packlog/internal/manifest
            - pkg: github.com/palomar-seats/packlog/internal/jsonapi
            - pkg: github.com/palomar-seats/packlog/internal/httpapi
            - pkg: github.com/palomar-seats/packlog/internal/admin
            - pkg: github.com/palomar-seats/packlog/internal/backup
            - pkg: github.com/palomar-seats/packlog/internal/server
            - pkg: github.com/palomar-seats/packlog/internal/checker
            - pkg: github.com/palomar-seats/packlog/internal/localcluster
            - pkg: github.com/palomar-seats/packlog/internal/simulator
            - pkg: github.com/palomar-seats/packlog/internal/bench
        layer-6-cores:
          list-mode: lax
          files:
            - "${config-path}/internal/clientcore/**"
            - "${config-path}/internal/gateway/**"
            - "${config-path}/internal/replica/**"
            - "${config-path}/internal/replay/**"
            - "${config-path}/internal/feed/**"
            - "${config-path}/internal/fakecluster/**"
            - "!$test"
          deny:
            - pkg: github.com/palomar-seats/packlog/client
            - pkg: github.com/palomar-seats/packlog/internal/manifest
            - pkg: github.com/palomar-seats/packlog/internal/jsonapi
            - pkg: github.com/palomar-seats/packlog/internal/httpapi
            - pkg: github.com/palomar-seats/packlog/internal/admin
            - pkg: github.com/palomar-seats/packlog/internal/backup
            - pkg: github.com/palomar-seats/packlog/internal/server
            - pkg: github.com/palomar-seats/packlog/internal/checker
            - pkg: github.com/palomar-seats/packlog/internal/localcluster
            - pkg: github.com/palomar-seats/packlog/internal/simulator
            - pkg: github.com/palomar-seats/packlog/internal/bench
        layer-7-interfaces:
          list-mode: lax
          files:
            - "${config-path}/client/**"
            - "${config-path}/internal/manifest/**"
            - "${config-path}/internal/jsonapi/**"
            - "${config-path}/internal/httpapi/**"
            - "${config-path}/internal/admin/**"
            - "${config-path}/internal/backup/**"
            - "!$test"
          deny:
            - pkg: github.com/palomar-seats/packlog/internal/server
            - pkg: github.com/palomar-seats/packlog/internal/checker
            - pkg: github.com/palomar-seats/packlog/internal/localcluster
            - pkg: github.com/palomar-seats/packlog/internal/simulator
            - pkg: github.com/palomar-seats/packlog/internal/bench
        layer-8-server:
          list-mode: lax
          files:
            - "${config-path}/internal/server/**"
            - "!$test"
          deny:
            - pkg: github.com/palomar-seats/packlog/internal/checker
            - pkg: github.com/palomar-seats/packlog/internal/localcluster
            - pkg: github.com/palomar-seats/packlog/internal/simulator
            - pkg: github.com/palomar-seats/packlog/internal/bench
        test-support-stays-out-of-the-binary:
          list-mode: lax
          files:
            - "!$test"
            - "!${config-path}/test/**"
            - "!${config-path}/internal/simulator/**"
            - "!${config-path}/internal/replay/replaytest/**"
          deny:
            - pkg: github.com/palomar-seats/packlog/internal/fakecluster
            - pkg: github.com/palomar-seats/packlog/internal/model
            - pkg: github.com/palomar-seats/packlog/internal/replay/replaytest
            - pkg: github.com/palomar-seats/packlog/internal/require
            - pkg: github.com/palomar-seats/packlog/internal/simulator
        cores-do-no-io:
          list-mode: lax
          files:
            - "${config-path}/internal/vsr/**"
            - "${config-path}/internal/replica/**"
            - "${config-path}/internal/gateway/**"
            - "${config-path}/internal/clientcore/**"
            - "!$test"
          deny:
            - pkg: net$
            - pkg: os$
            - pkg: crypto/rand
            - pkg: github.com/palomar-seats/packlog/internal/transport
  exclusions:
    presets:
      - std-error-handling

formatters:
  enable:
    - gofmt

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

run:
  allow-parallel-runners: true
