version: "2"
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, forbidigo, gocritic, misspell, nilerr, revive, unconvert, unparam, usestdlibvars]
  settings:
    forbidigo:
      forbid:
        - pattern: ^synctest\.Test$
          msg: it can crash the race detector; call Run of internal/test/virtualtime
    # Each group of packages imports only the groups above it. Tests and *test packages are exempt.
    depguard:
      rules:
        base:
          list-mode: lax
          files: ["**/internal/base/**", "!$test", "!**/*test/*.go"]
          deny:
            - pkg: tierstore.example/tierstore/internal/rpc
            - pkg: tierstore.example/tierstore/internal/metadata
            - pkg: tierstore.example/tierstore/internal/storage
            - pkg: tierstore.example/tierstore/internal/clientcore
            - pkg: tierstore.example/tierstore/internal/frontend
            - pkg: tierstore.example/tierstore/internal/server
            - pkg: tierstore.example/tierstore/internal/dev
            - pkg: tierstore.example/tierstore/internal/test
            - pkg: tierstore.example/tierstore/client
        rpc:
          list-mode: lax
          files: ["**/internal/rpc/**", "!$test", "!**/*test/*.go"]
          deny:
            - pkg: tierstore.example/tierstore/internal/metadata
            - pkg: tierstore.example/tierstore/internal/storage
            - pkg: tierstore.example/tierstore/internal/clientcore
            - pkg: tierstore.example/tierstore/internal/frontend
            - pkg: tierstore.example/tierstore/internal/server
            - pkg: tierstore.example/tierstore/internal/dev
            - pkg: tierstore.example/tierstore/internal/test
            - pkg: tierstore.example/tierstore/client
        metadata:
          list-mode: lax
          files: ["**/internal/metadata/**", "!$test", "!**/*test/*.go"]
          deny:
            - pkg: tierstore.example/tierstore/internal/storage
            - pkg: tierstore.example/tierstore/internal/clientcore
            - pkg: tierstore.example/tierstore/internal/frontend
            - pkg: tierstore.example/tierstore/internal/server
            - pkg: tierstore.example/tierstore/internal/dev
            - pkg: tierstore.example/tierstore/internal/test
            - pkg: tierstore.example/tierstore/client
        storage:
          list-mode: lax
          files: ["**/internal/storage/**", "!$test", "!**/*test/*.go"]
          deny:
            - pkg: tierstore.example/tierstore/internal/clientcore
            - pkg: tierstore.example/tierstore/internal/frontend
            - pkg: tierstore.example/tierstore/internal/server
            - pkg: tierstore.example/tierstore/internal/dev
            - pkg: tierstore.example/tierstore/internal/test
            - pkg: tierstore.example/tierstore/client
        clientcore:
          list-mode: lax
          files: ["**/internal/clientcore/**", "!$test", "!**/*test/*.go"]
          deny:
            - pkg: tierstore.example/tierstore/internal/frontend
            - pkg: tierstore.example/tierstore/internal/server
            - pkg: tierstore.example/tierstore/internal/dev
            - pkg: tierstore.example/tierstore/internal/test
            - pkg: tierstore.example/tierstore/client
        frontend:
          list-mode: lax
          files: ["**/internal/frontend/**", "!$test", "!**/*test/*.go"]
          deny:
            - pkg: tierstore.example/tierstore/internal/server
            - pkg: tierstore.example/tierstore/internal/dev
            - pkg: tierstore.example/tierstore/internal/test
            - pkg: tierstore.example/tierstore/client
        server:
          list-mode: lax
          files: ["**/internal/server/**", "!$test", "!**/*test/*.go"]
          deny:
            - pkg: tierstore.example/tierstore/internal/dev
            - pkg: tierstore.example/tierstore/internal/test
            - pkg: tierstore.example/tierstore/client
        dev:
          list-mode: lax
          files: ["**/internal/dev/**", "!$test", "!**/*test/*.go"]
          deny:
            - pkg: tierstore.example/tierstore/internal/test
  exclusions:
    presets: [std-error-handling]
formatters:
  enable: [gofmt, goimports]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
