version: v2
plugins:
  - local: [go, tool, protoc-gen-go]
    out: .
    opt: module=changewatch.dev/changewatch/api
  - local: [go, tool, protoc-gen-connect-go]
    out: .
    opt: [module=changewatch.dev/changewatch/api, package_suffix, simple]
