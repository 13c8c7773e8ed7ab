version: v2
plugins:
  - local: [go, tool, protoc-gen-go]
    out: .
    opt: module=changewatch.dev/changewatch/api
  - local: [go, tool, protoc-gen-connect-go]
    out: .
    opt: [module=changewatch.dev/changewatch/api, package_suffix, simple]
  - local: [go, tool, -modfile=../tools.mod, protoc-gen-connect-openapi]
    out: .
    strategy: all
    opt: [path=openapi.yaml, base=openapi.base.yaml, with-proto-names, short-operation-ids, short-service-tags]
