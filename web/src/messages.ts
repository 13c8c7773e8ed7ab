// The public API's messages, generated from its .proto files.
export * from "../gen/changewatch/v1/cluster_pb";
export * from "../gen/changewatch/v1/event_pb";
export * from "../gen/changewatch/v1/oncall_pb";
export * from "../gen/changewatch/v1/route_pb";
export * from "../gen/changewatch/v1/watched_pb";
export * from "../gen/changewatch/v1/network_pb";
export * from "../gen/changewatch/v1/impact_pb";
export * from "../gen/changewatch/v1/destination_pb";
export * from "../gen/changewatch/v1/summary_pb";
export * from "../gen/changewatch/v1/quality_pb";
export * from "../gen/changewatch/v1/watchlist_pb";
